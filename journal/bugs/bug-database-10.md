# database-10: an `ALTER TABLE` refused good payments

**How it showed.** While the accounts were rewritten, a function that reads them through a `stable` helper refused 70 of 430 payments as `unknown_recipient`.

**Who found it.** A check of databases from outside, on real processes.

**Cause.** A statement whose snapshot is older than a rewrite sees the table as empty, and raises no error.

**Fix.** A cursor keeps the snapshot from before the call. Afterwards it compares each table that the transaction has locked with its file in that snapshot. If one has another file, or did not exist, the step is repeated. Tables that the call holds exclusively are its own work, and are left out. An effect that fails alone is probed twice.

**Tests.** `a_table_that_is_rewritten_while_a_stable_function_waits_for_it_refuses_nothing`, and `testing/regressions/database/alter_refuses_good.py`.

**Cost.** One read of `pg_locks` in each step that has effects. Not measured.
