# One governor could have all later refunds dropped (governors-71)

**How it showed.** A tester of the fix of governors-52 raised `answers_end` in a plan. The next governor, who had to add `--override` because blocks had been pruned, signed it unseen. Every later refund from that ledger was dropped.

**Cause.** The number came from the other ledger's blocks, so it changed as they were pruned, and later governors took it from the plan.

**Fix.** The other ledger records the size of its lane when it learns that the era has ended. Each governor reads that from its state, and never from the plan. If the plan's word is all that shows the list to be complete, the question says so.

**Test.** `governors/edited_answers_end.py`, which failed without the fix.

**Cost.** A field of the snapshot. A restored ledger holds its messages a little longer: until it has applied all that was sent to it before the restore.
