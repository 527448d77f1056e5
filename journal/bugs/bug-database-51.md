# database-51: a listener missed the outcome of a resolved send

**How it showed.** After a restore the owner resolved two sends in doubt, and a listener read `where step > last` in between. It never saw the second outcome.

**Who found it.** A tester of the clients.

**Cause.** `resolve` gave an outcome the watermark's step, which readers may have seen already.

**Fix.** `resolve` excludes every step, and gives the outcome the next one's number. `confirm` raises the watermark for a step that has such an outcome, and so notifies. The send's status still changes at once. `return_doubt` returns a send in the same way.
The runbook now also tells listeners to lower their stored `last` after a restore.

**Tests.** `database/resolve_missed.py`, and one more assertion in `after_a_restore_the_owner_resolves_each_doubt_and_each_lost_payment_once`.

**Cost.** No step is made while the owner's transaction with a `resolve` is open. The row of `tidewater.outcomes` appears with the next step, up to a second later.

**Since then** [a restore abandons no step](../decisions/one-history.md), and the tests that needed one to do so have gone.
