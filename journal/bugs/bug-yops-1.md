# yops-1 to yops-3: three ways past the guard against paying a claim twice

An outside check of the operator's tools found all three. Each gave a lost account's owner about 1,000 EUR for 500.

| entry | how it showed | cause | fix |
| --- | --- | --- | --- |
| yops-1 | A lost account's claim was paid before the lane on which it had spent that value was reconciled. | Only a claim that may have been paid out waited for the reconciliations. | Every claim of a lost account waits. |
| yops-2 | After a second restore, a claim was paid again because its own account had spent 1 EUR. | The fix of [uops-3](bug-uops-3.md) let any debtor's own claim pass. | It passes only if the debt takes all of it. |
| yops-3 | Likewise, on the lane from a ledger that had joined after the backup. | The backup had no count of that lane's claims, which read as none. | All of such a lane's claims are guarded. |

All are rules of admission, so no block replays differently.

**Tests.** `a_lost_accounts_claim_that_is_paid_between_two_reconciliations_is_not_paid_twice`, `a_second_restore_pays_no_partly_spent_claim_twice` and `a_second_restore_pays_no_claim_of_a_joined_ledgers_lane_twice`.

**Cost.** A lost account's debt bars more claims, among them all later ones on a newcomer's lane.

A debt that comes after the pay-out, from a deferred lane or by `limits debit`, has [its own entry](bug-late-debt.md).
