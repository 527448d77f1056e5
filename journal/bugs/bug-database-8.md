# database-8: a publication of all tables stopped the ledger

**How it showed.** After `create publication .. for all tables`, every `Open` failed.

**Who found it.** A check of databases from outside, on real processes.

**Cause.** `lease` had no replica identity, so PostgreSQL refused to update it.

**Fix.** It has `replica identity full`. Every other table has a primary key.

**Tests.** `an_upgrade_by_a_superuser_keeps_the_rows_the_prefix_the_owner_and_the_privileges`, which publishes that table, and `testing/regressions/database/publication.py`.

**Cost.** None.
