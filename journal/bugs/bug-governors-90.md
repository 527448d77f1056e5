# governors-90: after an adoption that skipped a restore, new messages got lost ones' outcomes

**How it showed.** Both ends of a lane were restored in turn. The second ledger refused a payment of 500 EUR, and had a further recovery before the first had adopted its restore.
The first ledger dropped the refund, listed no claim, and learnt that the payment was delivered. A new payment at such a number was refused, with no refund.

**Who found it.** A tester of the operators' commands, as a gap in the fix of [governors-69](bug-governors-69.md).

**Cause.** A reconciliation's record says what became of the source's messages up to some number. An adoption cuts the record at the size with which the adopted era began its lane.
If it skips the era of a restore, that size includes the skipped era's new messages, so the record still covered numbers that had been used again.

**Fix.** The announcement `Restored` cuts the record at its own number too. Only announcements come before it in its era. If that era was adopted, the record has already been cut lower, and nothing changes.

**Tests.** `a_new_message_of_a_skipped_era_does_not_get_a_lost_ones_outcome`. The tester's script plays the refund with real processes: `governors/refund_after_skipped_restore.py`.

**Cost.** No format changed. The execution of a block differs in that one case, in which it was wrong.
