# One Byzantine replica could stall the collection of missing proofs for hours

**Found by** [a second reading](../reviews/review-upgrades-and-repairs.md).

**Cause.** A round waited for every peer's answer. A peer could draw its own out over thousands of pieces, each just within the timeout.

**Fix.** Each peer is asked on its own, and each answer is used at once. Verifying every piece as it arrives would not have helped, since the liar can give true signatures just as slowly.

**Test.** `a_peer_that_draws_out_its_answers_does_not_delay_the_missing_proofs`.
