# A released migration was edited

**Found by** reading the changes since `42474383`, before any release had them.

**How it showed.** `install` would have found version 22, and changed nothing. The agent then calls `describe` for a column that it lacks, and the example's debit keeps skipping the owner's check. Had only the functions been replaced, an earlier agent would have read amounts in a new form, and returned every payment as invalid.

**Cause.** The changes went into the files of version 22, which that commit had released.

**Fix.** Those files are as released again, and the changes are version 23, which fences the earlier agent. Its steps are replayed unchanged, so `install` needs no `--checked`.

**Cost.** A database's lanes stand between `install` and the start of the new agent.

**Test.** `an_upgraded_schema_has_the_functions_views_and_columns_of_a_new_one` now starts from version 22 too, and compares indexes and the example's functions.
