# `recovery adopt` failed with "too old to know", or passed over pruned payments

**How it showed.** `governors/skipped_restore_pruned.py` once got that error in CI. Its logs were not kept. We found two causes by reading and forced both, but do not know which one that run met.

**Causes.**

1. `plan_resumption` looked for a skipped era only if its search ended at the first leaf that the destination holds. A message that the source has pruned counted as a match. So one unconfirmed payment in the destination's backup moved the search to its cursor.
   If the message there was pruned, the command failed for good. On real processes the outcome was worse: the lane resumed at message 21, and a payment of 500 EUR before it was neither delivered nor named as gone.
2. A ledger could prune its oldest blocks between the search for them and their reading. The reading began again only after a gap in its middle. `recovery reconcile` had a copy of that loop.

**Fix.** The lane resumes at a skipped era's start unless some message was compared and matched. Both commands share one loop, which also begins again if the oldest kept block has moved on.

**Tests.** `a_backup_with_unconfirmed_payments_can_skip_a_pruned_restore` on real processes, `a_lane_resumes_at_the_start_of_a_skipped_era_whose_messages_are_pruned` and `the_comparison_begins_again_if_its_blocks_are_pruned_meanwhile`.

**Cost.** None. A reading still fails, and must be repeated, if it takes so long that even its last block is pruned.
