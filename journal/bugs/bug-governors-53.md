# governors-53: a restored account spent again what it had paid to a ledger that did not answer

**How it showed.** A tester of the restore had an account pay its whole balance to one ledger, which was down during the reconciliation. The account paid the same balance to a third ledger, and the ledgers then held 10,000.00 too much.

**Cause.** Only the sends to a ledger that was not reconciled waited, although that ledger's records may debit any account.

**Fix.** A restored reference ledger takes no transfer until every lane is reconciled. Its governors can go on without a silent ledger, by a deferral (`recovery reconcile --without`), which tells them the risk.
A database debits a sender before the agent sees the send, so there the runbook and the command keep the applications stopped.

**Tests.** `no_transfer_leaves_until_every_lane_is_reconciled_or_its_governors_go_on_without_it`, and `governors/spent_again.py`.

**Cost.** After a restore one silent ledger stops all of the restored ledger's transfers, until it answers or the governors defer it. Notices, calls and incoming payments do not wait.
A reconciliation with no pages has a meaning, and a waiting lane has one more byte in a snapshot.

**What remains.** After a deferral an account can end in debt. Later credits repay that, and `balance` shows it. No fix is possible: only the silent ledger knows who has paid it, so the choice is to wait, which is the default, or to take this risk.
`no_account_spends_after_a_deferral_what_it_had_paid_to_the_silent_ledger` is marked as expected to fail.
