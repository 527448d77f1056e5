# A validator never voted again after an empty or old disk (stall-1, stall-11)

**How it showed.** An independent review of stalls kept a needed validator away for longer than `proof_retention_s`, and its lanes stood for good. It also let one faulty replica
show an old, true checkpoint to a validator with an empty disk, which signed it and was then in the same state.

**Cause.** Each vote needs a consistency proof from the last checkpoint signed in its epoch, and sources expired those proofs by time. A validator with no history signed the first checkpoint that it saw.

**Fix.** Replicas and agents keep the proofs from the start of the oldest epoch whose handover is not certified, and replicas backfill that far after a state sync.
A validator still signs nothing for being told that a proof is pruned. Before its first vote on a source, a validator with no history asks a quorum of replicas for the newest header.
It skips a checkpoint of an earlier era, or one that is over ten seconds older and lacks messages. Handovers are exempt.

**Tests.** `the_proofs_of_an_unfinished_epoch_never_expire_and_are_backfilled`, and `proofs-expired.toml` and `old_checkpoint_for_empty_disk.py` in `testing/regressions/stall`.
The last waited until the proofs were gone, which no longer happens, so it now waits at most 100 s. Either half of the fix makes it pass. An agent's retention has no test of this.

**Cost.** A source's disk grows by 4 to 33 bytes a message until the next change of committee: about 7 GB a day over all sources at 20,000 messages a second, on each replica of theirs, by arithmetic.
A network that never changes its committee never frees that. A first vote costs one more round trip, and waits for a quorum of the source's replicas.

**What failed on the way.** `no_vote_appears_for_a_block_without_a_valid_finality_proof` expected a validator with no history to vote on the word of one replica, which is now a bug.
The three other replicas now answer its question for the newest header, and nothing else. The lies, their one sender, the time limit and the assertion are unchanged.
