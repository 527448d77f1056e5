# clients-42, clients-44 and database-21: `EXPLAIN` showed samples of other applications' rows

**How it showed.** A login with no account spelled out another's account name from the row estimates of a plain `EXPLAIN` (clients-42). In an upgraded database it read recipients and references too (clients-44).

**Who found it.** A tester of the clients, who attacked the fix of database-21.

**Cause.** The planner applies a caller's condition to the statistics of the table behind a view. The example ledger's tables had statistics, and `set statistics 0` keeps those that exist.

**Fix.** `tidewater_private.drop_statistics` stops the gathering and deletes the samples. An owner can delete them only by changing the column's type to itself, so the function replaces the views on that column by empty ones meanwhile. `install` runs it on every address, reference and amount, in our tables and the example's.

**Tests.** `an_upgrade_deletes_the_statistics_of_payments_and_keeps_the_views`, and `explain_reads_accounts.py`, which failed before.

**Cost.** The planner guesses for conditions on those columns. Not measured. An upgrade fails, and names the object, if a materialized view or another role's view reads one of those private columns directly.

**What failed on the way (clients-54).** A tester of this fix found that the function silently kept the samples of a partitioned table, or of one whose name needs quotes. It now finds both, and fails for a column that does not exist or is a partition key. `statistics_of_partitions.py` shows it. By reading, it still misses a child that was made with `INHERITS`, and a table with forced row security.
