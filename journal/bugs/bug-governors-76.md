# A payment that was spent on a deferred lane was refunded (governors-76)

**How it showed.** A tester of the fix of governors-72 played that case with the third ledger down, and deferred it as the runbook advises. The payment to the lost account was refunded, its debt came later, and 900.00 was created.

**Cause.** That fix made a claim only while a lane waited that was not deferred. A deferred lane can bring a debt just as well.

**Fix.** Any lane that waits counts.

**Tests.** `governors/spent_while_deferred.py`, which failed without the fix, and a case of `a_payment_that_a_lost_account_may_have_spent_is_not_refunded`. The last step of `a_lost_account_has_no_successor…` now reconciles the third lane, where it deferred it.

**Cost.** While a lane is deferred, a payment to a number that a lost era may have given out becomes a claim, and is not refunded.
