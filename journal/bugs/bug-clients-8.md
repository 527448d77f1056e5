# clients-8, checks-1: one stale replica hid a pause or a freeze

**How it showed.** With one honest replica cut off from its peers, `health` passed over a paused lane in 12 of 30 runs, and `acknowledged` went back
to false in 29 of 40 statuses. The independent review of the clients found it.

A run of CI also failed in `a_ledger_that_contradicts_a_true_certificate_freezes_itself_and_gets_no_validator_named` (checks-1): `lanes` had
shown two lanes frozen, and `health` then named one. The test is right, and this is its cause. `health` leaves a frozen lane out in only two cases. Either
its destination does not answer, and then it prints "unreachable", which the test allows. Or `Client::inbound` says that the lane is not frozen, which it did whenever
one of the first two replicas to answer was a block behind. We did not make that test fail again.

**Cause.** `Client::inbound` read the relayers' stream of lanes and returned at the first f + 1 reports, which gave the older of the two. That stream
is meant for facts that stay true. It cannot say "no".

**Fix.** `Replicas::current_state` first takes a quorum's newest header, and then counts only `Status` replies that are as new. Flags need f + 1 equal
replies. Counts change with every block, so they need only lie between two honest ones. Its result, `CurrentState`, has no other constructor, and the gateway takes every
lane's figures from it. Without a quorum they are null, `frozen` too, and the ledger is not `live`. `committee show` no longer takes a destination that
does not answer for one that has followed. Concurrent readers share a read only if it began after they asked.

**Tests.** `a_byzantine_and_a_stale_replica_cannot_show_a_lane_as_it_was`, `half_of_a_ledger_cannot_tell_the_state_of_its_lanes`,
`one_replica_can_neither_thaw_nor_drop_nor_rewind_a_lane` and `one_stale_replica.py`.

**Cost.** A status or a reading of the health takes one more round trip to each ledger (not measured). A ledger without a quorum has no lane figures.
In `/v1/health`, `frozen` can now be null.
