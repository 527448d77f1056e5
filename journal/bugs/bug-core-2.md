# core-2: an invalid vote shielded an equivocator

**Found by.** An outside check of `5a7d5a61`.

**How it showed.** A validator sent bad signatures, and then two valid votes at every height. Nobody was named in 40 s.

**Cause.** The aggregator skipped a suspect's pairs of votes, and cleared a suspect only when aggregation stalled.

**Fix.** Every validator's pair is checked. The first that waits is copied, so a flood cannot evict it. After an invalid pair, that validator's next on the same source waits 250 ms for each ledger of the network.

**Test.** `an_equivocator_is_named_after_an_invalid_vote` and `an_invalid_pair_only_delays_the_check_of_the_next_even_if_a_flood_follows`.

**A second fix.** Two invalid pairs could still hide a valid one, and votes at different heights were not compared. Each vote is now compared with its signer's neighbours in height, and up to eight pairs wait.
If the first pair of a full queue is invalid, the validator loses that queue and all its buffered votes. Verifying a suspect's votes before storing them was the other option. Under the same rate limit it drops as many, and it delays a repaired validator that a quorum needs.
The tests are `an_equivocator_is_named_although_an_invalid_pair_waits_before_its_valid_one`, `votes_that_conflict_at_different_heights_name_their_signer_in_any_order` and `conflicting_votes_behind_a_flood_of_invalid_pairs_are_named_or_not_kept`.

**Cost, and what no relayer can do.** Up to eight signature checks a second for each Byzantine validator. Checking every pair would let 13 validators take all of a relayer's time. A vote that a relayer has dropped is like one that was never sent to it.
