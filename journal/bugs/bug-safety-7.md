# safety-7: the monitor was blind on a lane that a recovery began

**How it showed.** A ledger missed a join, and gained the newcomer by a recovery. It then accepted a forged transfer from the newcomer, and the lane had not frozen
75 s after a relayer returned. An independent review of the trusted core found it.

**Cause.** A monitor asks the destination which committee it has followed. The ledger looked for the admitting change among its own, found none, and showed nothing,
so the monitor skipped every certificate of that epoch.

**Fix.** The ledger takes the epoch and committee in which the light client began, and shows whatever installed them: genesis, a change, or one of its own recoveries.

**Tests.** `a_forgery_freezes_its_lane_on_a_ledger_that_gained_the_newcomer_by_a_recovery`, and `a_ledger_that_missed_a_join_gains_it_by_a_recovery_which_the_newcomer_can_adopt`.

**Cost.** None that we know of. No format changed.
