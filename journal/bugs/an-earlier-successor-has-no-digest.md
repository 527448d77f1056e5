# A successor that `42474383` made still opens at 0 without its file (open)

**Found by** [the reading of the databases' fixes](../reviews/reading-of-the-databases-fixes.md). Nothing was run. Its id is fix-b-9.

**How it showed.** A new replica of such a ledger would start as in [ops-6](a-successor-opened-without-its-balances.md).

**Cause.** Only a new `ledger candidate` writes `opening` into the configuration.

**Fix to try.** Let `upgrade` write that line where the file is present.

**Test.** None is in the project.
