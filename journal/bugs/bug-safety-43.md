# A skipped finality proof hid all older blocks from `examine` (safety-43)

**How it showed.** A tester ran `disks_during_dispute.py` on a starved machine. After the fourth new disk, `recovery examine` listed the forgery once, and then said that it was "older than what the ledgers keep".
The adoption stayed at one of its two signatures. That run's logs are gone, so its cause is inferred. Pausing each replica in turn for longer than the retention gave the same wrong answer in three runs of three, and now and
then an error, which would explain the missing signature.

**Cause.** A replica that is behind by more than the retention skips the finality proofs that it lacks. From then on `Follow` called every block before that gap pruned, although the replica kept them, with their proofs,
for the day of a dispute. Once three replicas had a gap, each at another height, the forgery's block counted as pruned, unless the fourth answered first.

**Fix.** `FollowRequest` has a new field, `before_gap`, which the client sets. A replica then serves the blocks that it has, and the client goes on with another replica at a skipped one.
If a quorum lacks the same block, `examine`, `adopt` and `reconcile` begin again after it, and count what is earlier as pruned, as they did before.

**Tests.** `testing/regressions/plain/skipped_proof_hides_blocks.py`, which failed in two of three runs without the fix, and `the_comparison_begins_again_after_a_block_that_no_replica_can_prove`.

**Cost.** One optional field, which an older replica ignores. After a gap that a quorum shares, the blocks before it were read in vain. That was not measured.

**A second cause.** A quorum's "pruned" ended the stream of blocks, and a hedged read, even while a slower replica still had the block. So `examine` could miss a forgery, and `reconcile` a lost payment. Both now wait
for every replica to answer, for up to 5 s. While a replica hangs, their search for the oldest block can take a minute longer. The test is `a_forgery_is_found_in_a_block_that_only_a_distant_replica_has`, which failed without that.
State sync's `fetch_if_kept` was suspected too, but it asks every peer in turn and waits for each.

Not skipping proofs during a dispute was rejected, since a replica would then wait a day for a proof that its peers have pruned.

## A race in the script's set-up

The same script also failed with "no forgery was applied", in CI and in one of three repeats. London was idle, so the forger lied about a height whose true certificate frankfurt had already verified. Frankfurt's replicas
then made evidence at once, and if that reached a block first, the lane froze with nothing applied, which is correct. London now first makes a checkpoint that nobody delivers to frankfurt, and the forger attacks only that lane
(`tidewater-harness attack --only-from`). The second change alone was tried first, and two of four runs still failed. The script's checks and time limits are the same, and it prints both governors' output.
