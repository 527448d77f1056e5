# ops-2: `reconcile` listed a lost payment under another's id (record-4)

**How it showed.** A check of the operator's tools found it. At a second restore, `7@1` was listed as `7`, which had never arrived.

**Cause.** A row held only the number.

**Fix.** It has the era of the message's body, or without a body that of the backup.

**Tests.** In `testing/regressions`, `ops/ops_2_reconcile_lists_wrong_id.py` and `record/record_4_reconcile_names_other_payment.py`.

**Cost.** None. A row without a body has too early an era if the lost history had a restore of its own.
