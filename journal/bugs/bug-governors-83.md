# governors-83: `limits debit` and `limits credit` passed over lines without a word

**How it showed.** Both orders were reported as executed although the ledger had left out a line, which it took for a payment that it had dealt with. [The first fix](bug-governors-80.md) left these cases:

- A debit's line was equal to a debited payment of another lost era, or had a debited payment's era and number and another value, or repeated an earlier line's number.
- A skipped payment was of a later era of its source than the backup's. A line without an era counted as of the backup's, in which the reconciliation had made a claim of another payment with that number. A line that named the later era was refused.

A debit that named the live era was refused by the ledger, but only after it had been signed.

**Who found it.** The author of the first fix, and a tester of it, by reading.

**Cause.** An order cannot say that a line's era is only assumed, and the commands did not compare a statement with what the ledger had done.

**Fix.** `limits debit` reads the ledger's list of debits, applies the ledger's own rule (`LostTransfer::passes_for`), and signs nothing if a line would be left out and is no certain repeat. It refuses the live era too.
`limits credit` asks for the era of each number that a later era of the source may have had, and accepts such an era. It refuses a position that is named twice, or that belongs to another payment in the source's list of debits.

**Tests.** The end of `an_order_debits_a_lost_payment_that_the_reconciliation_did_not_list`, and the unit tests in `limits/lost.rs` and `era_log.rs`.
The credit of a later era has not been played with processes. An attempt failed in its set-up: an agent releases nothing for a day after a recovery, so there was nothing to skip.

**Cost.** `limits credit` needs its source to answer if that has ever had a recovery. A ledger does not record the era in which it skipped a number, so that rests on the statement, as the amount does: one payment that is named under two eras makes two claims.
An era between a restore and a later ordinary recovery is still refused only by the ledger, after the order is signed.

## What remains

The second of two equal payments with one number cannot be debited by `limits debit`, if either is of the backup's era. No command can mend that. The order for "number 5, era unknown" and the order for "number 5, certainly of the backup's era"
have the same bytes, and the ledger must leave out the first, or it would debit one payment twice. Telling them apart needs a new field in the signed order and in the stored list of debits.
Naming the payment under an unused number would debit it, but its destination would take that entry for a payment that it lacks after its own next restore, and make a claim of it.
A statement for `recovery reconcile` can name both. `an_equal_payment_of_the_backups_era_can_be_named_too` is expected to fail.
