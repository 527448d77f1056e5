# ufix-5: an `integer` column for steps overflowed after a restore

**How it showed.** An owner's function stored the step as `integer`. After a restore, good payments were refused as `overflow`.

**Who found it.** An outside check of recent fixes.

**Cause.** The offset of [sql-5](bug-sql-5.md), 10¹² for each era. Steps have always been `bigint`, but the guide named no type.

**Fix.** A restore skips only as many steps as its lost history can have shown: 10⁸ for each era, and 200 for each second of the backup's age. Send ids keep their offset, since the guide always gave them as `bigint`.

A flat 10⁸ would be only six days of a ledger that makes a step every 5 ms. The age alone would rest on the server's clock. The newest height that the validators know is no bound, since the views show a step before any validator has it.

**Tests.** `ufix_5_integer_steps.py`, `the_steps_after_a_restore_pass_those_of_a_busy_month_and_fit_an_integer` and `a_revision_keeps_the_steps_of_an_earlier_restore`.

**What failed.** The quota of refused messages still took multiples of 10¹² off a step, so at first it deleted nothing after a restore: see [zclient-1](bug-zclient-1.md).

**Limits.** An `integer` still overflows after about 20 restores, or one from a backup of four months. A database that already has an offset of 10¹² keeps it, but a backup from before that restore does not get it again.
