# acore-5: one equivocating replica makes its honest peers say that they cannot keep up (open)

**How it showed.** In [the last recorded check](../reviews/last-recorded-check.md), the liar's ledger was `overloaded` in 69 of 187 answers of `health`, and no other ever was. With two ledgers, 68 of 261 and 6 of 276 probes of its honest replicas' `/readyz` got 503, and none of 712 without a liar. Delivery's p99 stayed under 1 s.

**Cause, by reading.** `Pacemaker::measure_congestion` counts the views that the liar slows as congestion.

**Fix and test.** None was tried, and there is no test.
