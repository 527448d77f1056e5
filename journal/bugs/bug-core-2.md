# core-2: an invalid vote shielded an equivocator

**Found by.** An outside check of `5a7d5a61`.

**How it showed.** A validator sent bad signatures, and then two valid votes at every height. Nobody was named in 40 s.

**Cause.** The aggregator skipped a suspect's pairs of votes, and cleared a suspect only when aggregation stalled.

**Fix.** Every validator's pair is checked. The first that waits is copied, so a flood cannot evict it. After an invalid pair, that validator's next on the same source waits 250 ms for each ledger of the network.

**Test.** `an_equivocator_is_named_after_an_invalid_vote` and `an_invalid_pair_only_delays_the_check_of_the_next_even_if_a_flood_follows`.

**Cost, and what remains.** Up to eight signature checks a second for each Byzantine validator. Two invalid pairs can hide a valid pair that follows them, and votes at different heights are not compared here. Checking every pair would let 13 validators take all of a relayer's time.
