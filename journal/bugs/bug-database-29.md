# database-29: swapping the table of accounts refused good payments

**How it showed.** An owner copied its accounts to a new table and renamed both, in one transaction. In 20 such migrations, 66 of 386 valid payments were refused as `unknown_recipient`.

**Who found it.** A tester of the clients and connectors.

**Cause.** A stable helper of the owner's function resolved the name to the new table, and read it with an older snapshot, in which it was empty. The check from [database-10](bug-database-10.md) compared only the table's file.

**Fix.** For each relation that the call used, the step compares its file, name, schema, attachment as a partition and rules, before and after. If one differs, the step is repeated.

**Test.** `testing/regressions/database/swap_refuses_good.py`, which failed in two of two runs before. Only a rename was tested.

**Cost.** Two lookups in the catalog for each relation of a step that has effects. Not measured.
