# yops-4: no recovery after every ledger's restore, once the founding validators had left

**Who found it.** An outside check that plays the runbooks at random.

**How it showed.** The founding validators were replaced, and every ledger was then backed up and restored. `recovery propose` did not know the sitting committee.

**Cause.** A command follows the changes of committee from genesis. The founders were gone, and a ledger that awaits its recovery served no handovers.

**Fix.** With `changes_only` in `Handovers`, a replica serves its stored changes whatever its condition. A command asks for them if too few of its newest committee answer, and verifies each against the committee that it ends.
An ordinary request still fails, so nobody takes such a ledger's history for current.

**Test.** `testing/regressions/record/yops_4_no_recovery_after_founders_left.py`, which failed before.

**Cost.** Without a quorum of validators, a governor's command makes one more read of each ledger, which gives up after 5 s.

**`health` had the same fault.** Until the first recovery was ordered, it listed the founders as the silent validators. It now reads the stored changes too, if no ledger answers and one reports lost blocks. That takes at most 2 s.
The same script checks this, and failed before.
