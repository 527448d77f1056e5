# yops-4: no recovery after every ledger's restore, once the founding validators had left (open)

**Who found it.** An outside check that plays the runbooks at random.

**How it showed.** The founding validators were replaced, and every ledger was then backed up and restored. `recovery propose` did not know the sitting committee.

**Cause.** A command follows the changes of committee from genesis. The founders were gone, and a ledger that awaits its recovery served no handovers.

**Fix.** None yet. Such a ledger could serve its stored changes, which verify by themselves.

**Test.** `testing/regressions/record/yops_4_no_recovery_after_founders_left.py`, which is expected to fail.
