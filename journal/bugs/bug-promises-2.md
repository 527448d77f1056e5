# A replica was ready without its history (promises-2), and a slow peer kept it from pruning (ledger-15)

**How it showed.** A check from outside replaced a ledger's four disks in turn, each when `health` was green. Receipts and notices that were two minutes old were then
gone for good, and so were the consistency proofs that a returning validator needed. An independent review of the replica found that a state sync never ended on a link
of 15 Mbit/s, and that a peer which served one block every 1.8 s kept a restored replica from pruning and scrubbing.

**Cause.** Readiness knew nothing of the backfill, which ended silently whenever no peer answered. Every request had a fixed timeout of 2 s, and one timeout dropped a
peer for the whole transfer. The backfill ran inside the maintenance loop.

**Fix.** The store records how far the backfill of its history and of its archive has come. A replica votes and answers meanwhile, but is ready only when both are
complete, or when every peer has answered that it has nothing older. A timeout, or a peer that is itself behind, is no such answer. `health` names the replicas that are
still fetching, and those with a gap. The backfill has its own task, and asks every peer again for each piece. The timeout doubles after each attempt that failed for it,
and a peer that answers no status request is not awaited.

**Tests.** `new-disks.sh` and `new-disks-validator.sh` in `testing/regressions/promises`. In the node's `nemesis` tests:
`replacing_each_disk_as_soon_as_the_last_replica_is_ready_loses_no_history`, `a_replica_is_ready_without_its_history_only_once_every_peer_has_said_that_it_lacks_it`,
`a_wiped_replica_catches_up_over_a_link_of_15_megabits` and `a_peer_that_supplies_history_slowly_does_not_keep_a_replica_from_pruning`.

**Cost.** A replaced replica is ready later, by the time of the backfill, which was not measured. If history is really missing and one peer is down or silent, the replica
is not ready until that peer answers or the retention has passed. Each replica has one more thread, and each lane keeps one expired chunk of its archive, without which a
quiet lane could not tell expiry from a gap. A failed state sync still begins again from nothing, and the timeout stops growing at ten minutes a request.

**The age of a chunk.** No header commits to the age of an archive chunk. At first a Byzantine peer could call one old, and the replica then took its archive for complete and let
it expire. The age is now the one that f + 1 peers confirm, or the newest claim once every peer has answered. Otherwise the chunk counts as new. That adds a request between
replicas, and a round trip for each chunk. The test is `one_peer_cannot_make_the_proofs_expire_by_calling_them_old` in the store's tests.

The slow link had a second cause, in [the links themselves](bug-ledger-6.md).

**What failed on the way.** The backfill's task first waited on the channel of the replica's tip, as a second reader. Seeds of the simulation then no longer replayed, which
`a_seed_replays_exactly_and_no_two_are_alike` caught. The task now polls.
