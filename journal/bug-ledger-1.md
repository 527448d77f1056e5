# Lost disks forked a ledger (ledger-1, promises-1, known-2), and a leader kept a restarted replica out (ledger-2)

**How it showed.** An independent review of the replica forked a ledger with two lost disks, and with one lost disk and a Byzantine replica. A check from outside
did the same on real processes: a receipt turned into "not yet", and the payer had the money back. A state sync then erased the last true copy. The project's own
documents had admitted the second case. The review also found that a Byzantine leader could keep any restarted replica from voting for good, by deciding empty
blocks without its recovery nonce, and so stop all payments.

**Cause.** A replica that knew that it had lost its votes voted again after 3 s, once any two peers answered, and even if a validator had shown it a final header
that it lacked. It also cast nullify and finalize votes in views in which it might have cast the opposite. A first start looked like a lost disk, and a second
restart forgot that the log had been damaged. The wait of a replica with an intact log began anew with every decision.

**Fix.**

- The write-ahead log records whether it is complete. A missing, damaged or provably old log stays incomplete across restarts. A decision that holds the replica's
  own signature now also proves a log old, and a zeroed sector counts as damage.
- Such a replica waits for its recovery nonce, or for its operator's word for that one run. It goes on unaided only if the intact replicas are no quorum, every peer
  answers, and it holds every peer's newest sealed block.
- In the views in which it may have voted, it casts only nullify votes, and only after every intact peer has. The peers' logs bound those views.
- A final header that the replica lacks bars any start, unless a recovery is pending.
- A replica compares its sealed chain with its peers' before it downloads blocks or a snapshot. On a conflict it stops, and a file keeps it from starting again.
- A first start consumes a marker that was made with the key.
- A replica with an intact log votes at most 3 s after it has caught up.

**Tests.** `forks` and `a_byzantine_replica_cannot_keep_a_restarted_one_from_voting_and_so_rule_alone` in the node's `nemesis` tests, `two-lost-disks.sh` and
`two-wipes.toml` in `testing/regressions`, and two tests in `testing/e2e/tests/restarts.rs`, one of which types what `health` says. The simulation's seeds from
4,000,000 draw two and three lost disks, and one beside a Byzantine replica. With the old timeout planted again, they find the fork. Its check of votes now excuses
only an old disk that no peer has proved old. `lost_votes` used to assert that a wiped replica goes on beside a dead one. It now asserts that it waits, and makes
its old claim after the operator's word.

**Cost.** With one replica wiped and another down or Byzantine, the ledger waits for that replica or for an operator. The status that replicas exchange has a new
field, so a ledger's replicas must be upgraded together. Keys that were made earlier and never used have no marker, so their ledger starts only when all replicas answer.
No vote waits for more than before, except one more sync at a rejoin. Speed was not measured.

**What remains.** An old copy of a log that nobody can prove old, or a restored marker, still passes for intact. A replica cannot see a fork if all its peers have
pruned the height of its newest sealed block before it returns.

**What failed on the way.** Dropping only the replica's outgoing votes would not do, because the engine counts its own vote at once and would send it inside a
certificate. The filter therefore withholds the peers' votes from the engine too.

`a_corrupt_journal_of_votes_is_treated_as_a_lost_one` later hung on a busy machine. It had stopped a second replica about 0.1 s after the first had started without
its log, and the first then waited, as it now must. The test now lets it rejoin before it stops the second, and makes the same claims.
