# uops-3: a second restore from one backup paid a claim twice

**How it showed.** In an outside check of the operator's tools, a lost account's `delivered` claim was paid to a new account, which spent it. The same backup was restored again, and the claim was made and paid anew: 1,000 EUR for 500.

**Cause.** The fix of [ops-8](bug-ops-8.md) guarded such a claim only if the backup showed an earlier restore. The same held for `in_doubt`, and a `lost_credit` beyond the backup's cursor had no guard at all.

**Fix.** All three are guarded if the backup shows a restore, or if the lost history began an era. In the first case a later `lost_credit` is guarded only if it was skipped, since the lost history can have made no other.

**Test.** `a_second_restore_from_one_backup_pays_no_claim_twice`.

**Cost.** Those claims wait for the reconciliations, and while a lost account owes.

**A test that changed.** `a_claim_that_was_paid_out_to_a_lost_account_repays_its_debt` expected a later `lost_credit` to be paid at once, after a backup whose lanes still waited. A lost reconciliation may have made that claim, so it now waits. The test reconciles before its backup, and keeps every assertion.
