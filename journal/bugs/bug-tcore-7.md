# tcore-7: a starting ledger waited for one that was gone

**Found by.** [An outside check of the runbooks](../reviews/runbook-check.md).

**How it showed.** A ledger joined after another had gone, and did not start again once two of four validators had new disks. Nor did a founder, after a newcomer whose lanes were never opened had been marked as gone.

**Cause.** A start excused a gone witness only if its lanes were closed, and lanes that were never opened do not close.

**Fix.** It also excuses a gone ledger whose lane is paused by the governors, with no message in either direction. That is the commands' own condition for the mark.

**Test.** `a_newcomer_starts_without_a_ledger_that_was_gone_before_it` and `a_founder_starts_without_a_gone_ledger_that_it_never_opened`.

**Cost, and what remains.** If governors open lanes with a ledger that is already marked as gone, it is no witness for a backup from between the mark and the opening. Such a backup still needs an order, since [silence is no proof](bug-ops-5.md).
