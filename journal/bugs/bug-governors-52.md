# governors-52: one governor could have any account debited after a restore

**How it showed.** A tester of the restore added an invented payment to a plan's reconciliation. The other ledger had pruned blocks, so the next governor's command signed the plan's lists, and a customer lost 1,000.00.

**Cause.** The command preferred the plan's draft to its own reading whenever that was incomplete, because an earlier governor may have seen more.

**Fix.** A governor signs its own reading. If the plan lists older sends too, the command signs nothing and says so. With `--override` it takes from the plan only those sends, `answers_end` and `has_all_sends`, and marks the sends as unchecked,
in JSON too. The outcomes always come from the other ledger's state.
Keeping each send's delivery in the plan was rejected. It would prove that the payment was sent, but not that it was credited.

**Test.** `governors/invented_lost_payment.py`.

**Cost.** If the other ledger prunes between two signatures, the later governor needs `--override`, or the earlier one must sign again.
