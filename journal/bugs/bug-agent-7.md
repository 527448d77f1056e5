# agent-7: a stranger kept out a recovery by replaying an earlier one

**How it showed.** A backup was restored twice. Eight copies of the first order, each with another lost header, filled the pool, and the governors' second order timed out. An independent review of the agent found it.

**Cause.** The pool held eight orders by their ids, and a ledger that waits makes no block that would drain it.

**Fix.** One order that abandons blocks waits, that of the greatest era, as in the host. It needs no room, and comes first.

**Test.** `a_stranger_who_replays_an_old_recovery_does_not_keep_out_the_next`.

**Cost.** None.
