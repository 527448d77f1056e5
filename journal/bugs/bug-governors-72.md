# governors-72: a payment that a lost account had spent was refunded

**How it showed.** An account was opened after the backup, was paid 900 EUR, and paid them on to a third ledger. Its payer's ledger had not learnt the outcome. After the restore the payment was refunded, because its recipient was unknown, and the ledgers held 900 EUR too much.

**Who found it.** The tester who plays an operator.

**Cause.** A message whose source has no outcome was decided afresh. The lost account's debt can be taken only from its claims, and it had none.

**Fix.** A transfer to a number that a lost era may have given out becomes a claim while that account has a debt in the asset. It does so too while any lane waits, because the lanes are reconciled one by one, and the debt may come with the last. The pay-out takes the debt.

**What was rejected.** Holding only the messages that were sent before the restore would need the source's lane size in the order. That grows between two governors' signatures.

**Tests.** `governors/spent_by_a_lost_account.py`, and `a_payment_that_a_lost_account_may_have_spent_is_not_refunded`. An older test expected a refund of a new payment to a lost account with a debt. It now expects that once the debt is paid.

**Cost.** In those two states a new payment to such a number, even a mistyped one, waits for the governors and is not refunded. A stranger can make claims that way, and 65,536 of them pause the lane until they are dismissed.

## What remains

A lost account that was paid from its own ledger keeps its debt. A reference ledger has no transfer between two of its own accounts, so that takes the pay-out of another account's claim.
After the restore that claim is open again. A pay-out takes only its claimant's debt, so a second one pays the value twice.

No command showed the debt, because a replica said nothing of an account that does not exist. It now reports the debts of such a number too, and `tidewater balance` names them, so governors who repeat a pay-out can check its first payee.
`governors/debt_of_a_lost_account.py` tests that.

The ledger cannot take the debt by itself. The first pay-out was only in the lost blocks, so every ledger is in the same state whichever claim had paid the lost account. A pay-out would have to name the account whose debt it takes,
which is a change of the signed order. `a_claim_that_was_paid_out_to_a_lost_account_repays_its_debt` is expected to fail.

## The rest, later

The order did not have to change: its `to` may name the lost account, whose debt it then repays. A debt beyond that account's own claims shows that such a pay-out was lost, and until it is repaid no other claim of the backup in that asset is paid.
That refusal is a rule of admission. It guards governors against a mistake, so consensus need not enforce it, and old blocks replay. Passing the debt to the next payee was rejected, since it may be another claim's.
The cost is that innocent claims of the backup wait too, and do so for good if the lost account's own claim was dismissed and no skipped transfer can be credited to it.
