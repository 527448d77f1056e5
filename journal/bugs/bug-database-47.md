# database-47: `upgrade --check` passed, `upgrade` then failed on the schema, and neither release started

**How it showed.** An owner had a materialized view or a trigger on a payment's columns, or a `begin atomic` function that called `send`. `upgrade` converted the validators' logs, and then failed with an error that named no object.

**Who found it.** A tester of the database's fixes.

**Cause.** The check asked only for a database's version. The migrations first ran after other nodes had been converted.

**Fix.** The check runs the migrations in a transaction that it rolls back, and the error names the object. `install` without `--checked` does the same for a database that `up` does not run. Databases are converted first.

**Tests.** `a_trial_of_the_migrations_names_an_object_in_their_way_and_changes_nothing`, and `governors/upgrade_with_owners_objects.py`, which needs the earlier program and so is not in CI.

**Cost.** Each check takes the migrations' time and locks. The owner must drop such an object, and create it again afterwards. The trial leaves out the roles' privileges.

**What failed on the way.** Going on without the change of type was rejected, since the statistics would keep the details of payments.
