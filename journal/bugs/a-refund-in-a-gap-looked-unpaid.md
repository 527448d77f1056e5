# A payment whose refund was in a gap was listed as not refunded

**How it showed.** A second reading of the archive's gaps found it. `refused` says that no value has come back. If the refund was in a gap of a later day, the payment's own day was complete, and said that of a payment that had been refunded.

**Cause.** The outcome rested on the absence of the refund's row.

**Fix.** Such a payment is `unknown` while a gap may have its refund. The same reading found that a new webhook was told every gap that there had ever been. It is now told only those of which something is left.

**Cost.** The reason of the refusal is not shown meanwhile.

**Test.** `testing/regressions/archive/refund_in_a_gap.py`.
