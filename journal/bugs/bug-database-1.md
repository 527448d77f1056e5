# database-1: `select (tidewater.send(..)).*` sent with no debit

**How it showed.** An owner's function that debits only if `is_new` is true delivered 1,000 EUR and debited nothing.

**Who found it.** A check of databases from outside, on real processes.

**Cause.** PostgreSQL expands that form into one call for each column, and the second call was a repeat.

**Fix.** `send` returns a set of one row. PostgreSQL evaluates equal calls of a set-returning function in a select list once. The upgrade gives the new function the old one's privileges.

**Tests.** `a_send_that_is_expanded_into_its_columns_runs_once`, and `testing/regressions/database/send_star.py`.

**Cost.** `send` can no longer be called inside an aggregate or a `case`, which now fails with an error. Tested on PostgreSQL 15 only.

**What failed on the way (database-20).** A second check from outside found that PostgreSQL does not merge the calls if an argument is a subquery. `send` now has a last argument, whose default is a stable function and so has the calling statement's snapshot. It tells whether that statement has just made a send, and a repeat of that send then fails. `send_star_subquery.py` shows it.
That left one form open, which [clients-41](bug-clients-41.md) closes.
