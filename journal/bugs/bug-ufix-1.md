# ufix-1: send ids are used again after a restore that lost no step (open)

**How it showed.** The agent was down while 50 salaries were sent, and the database was then restored. None arrived, and 48 of their ids read `delivered`.

**Who found it.** An outside check of recent fixes.

**Cause.** No era begins, so the offset of [sql-5](bug-sql-5.md) stays.

**Fix.** None yet. The gate notices the copy, and could advance the ids then.

**Test.** `ufix_1_*.py`, which is expected to fail.
