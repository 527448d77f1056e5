# An owner cannot close an account that keeps sending (open)

**Found by** [the reading of the databases' fixes](../reviews/reading-of-the-databases-fixes.md). It comes from [the fix of db-1](a-login-paid-from-anothers-account.md). Its id is fix-b-1.

**How it showed.** Beside overlapping transactions of 0.2 s, the owner's update had not ended after 20 s, and 99 more payments had left.

**Cause.** `hold_account` takes `for share`, and PostgreSQL grants a new share lock past a waiting update.

**Fix to try.** Take a lock that queues, such as a shared advisory lock for each account.

**Test.** None is in the project.
