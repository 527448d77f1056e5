# acore-5: one equivocating replica makes its honest peers say that they cannot keep up

**How it showed.** In [the last recorded check](../reviews/last-recorded-check.md), the liar's ledger was `overloaded` in 69 of 187 answers of `health`, and no other ever was. With two ledgers, 68 of 261 and 6 of 276 probes of its honest replicas' `/readyz` got 503, and none of 712 without a liar. Delivery's p99 stayed under 1 s.

**Cause.** `Pacemaker::measure_congestion` left out the f slowest leaders. But a liar also slows the next view, whose leader must fetch the block that it was not sent.

**Fix.** A ledger is congested only if no f + 1 leaders are fast. Leaving out each view with two proposals would not do: a replica that gets one of them does not know of the other.

**Test.** `a_leader_that_slows_its_own_view_and_the_next_does_not_make_the_ledger_overloaded`.
