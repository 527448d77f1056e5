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

**A fork whose heights were pruned.** At first a replica could not see a fork if all its peers had pruned the height of its newest block, and a state sync then erased its
branch. It now also checks that each lane of the snapshot, and the trail, extend its own, by consistency proofs. The peers keep those for a week and for the whole unfinished
epoch. It stops if a lane is shorter, or if f + 1 peers' proofs do not fit. That costs a state sync one round trip for each lane, and adds a request between replicas. The test
is `a_replica_keeps_its_own_branch_although_its_peers_have_pruned_the_heights_of_the_fork`.

**What cannot be fixed.** An old copy of a log that nobody can prove old, or a restored marker, passes for intact. Take two runs, in each of which replica A is out of reach, and
B, C and D have disks from time t. In the first, nothing happened after t. All three are honest and intact, so they must go on unaided. In the second, A, C and D confirmed
blocks that neither B nor a validator heard of. Then C was put back to t, and D is Byzantine and acts as in the first run. B and C have the same disks and get the same
messages in both runs, so they go on in the second too, and fork. Only state outside the disk could tell the runs apart: a hardware counter, or a quorum of validators that
records each block before it is confirmed, which would stop every ledger with the committee. So such a copy counts as the ledger's one fault. **Give a single replica an empty
disk, and never a backup.** The test `an_old_disk_that_nobody_can_prove_old_and_a_byzantine_replica_do_not_replace_confirmed_blocks` plays the second run, and is expected to fail.

**What failed on the way.** Dropping only the replica's outgoing votes would not do, because the engine counts its own vote at once and would send it inside a
certificate. The filter therefore withholds the peers' votes from the engine too.

`a_corrupt_journal_of_votes_is_treated_as_a_lost_one` later hung on a busy machine. It had stopped a second replica about 0.1 s after the first had started without
its log, and the first then waited, as it now must. The test now lets it rejoin before it stops the second, and makes the same claims.
