# governors-72: a payment that a lost account had spent was refunded

**How it showed.** An account was opened after the backup, was paid 900 EUR, and paid them on to a third ledger. Its payer's ledger had not learnt the outcome. After the restore the payment was refunded, because its recipient was unknown, and the ledgers held 900 EUR too much.

**Who found it.** The tester who plays an operator.

**Cause.** A message whose source has no outcome was decided afresh. The lost account's debt can be taken only from its claims, and it had none.

**Fix.** A transfer to a number that a lost era may have given out becomes a claim while that account has a debt in the asset. It does so too while any lane waits, because the lanes are reconciled one by one, and the debt may come with the last. The pay-out takes the debt.

**What was rejected.** Holding only the messages that were sent before the restore would need the source's lane size in the order. That grows between two governors' signatures.

**Tests.** `governors/spent_by_a_lost_account.py`, and `a_payment_that_a_lost_account_may_have_spent_is_not_refunded`. An older test expected a refund of a new payment to a lost account with a debt. It now expects that once the debt is paid.

**Cost.** In those two states a new payment to such a number, even a mistyped one, waits for the governors and is not refunded. A stranger can make claims that way, and 65,536 of them pause the lane until they are dismissed.

## What remains

If a lost account was paid by an account of its own ledger, the payer has the value back, and the lost account has a debt. No command showed that, because a replica said nothing of an account that does not exist.
It now reports the debts of such a number too, and `tidewater balance` names them. The reconciliation's output lists the senders to ask about.
The debt is repaid if somebody pays the lost account from another ledger, and the governors pay that claim out, which takes the debt: `governors/debt_of_a_lost_account.py` plays both.

Nothing can take it from the payer by itself. The payment was only in the lost blocks, so the restored ledger and all others are in the same state whichever account had paid. Governors who know the payer from other records would need
an order that moves the debt, which is a change of the signed bytes. `a_lost_accounts_debt_is_taken_from_its_payer_on_the_same_ledger` is expected to fail.
