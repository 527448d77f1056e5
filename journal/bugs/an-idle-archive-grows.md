# An idle ledger's archive grows in memory (open)

**Found by** [the reading of the archive's fixes](../reviews/reading-of-the-archives-fixes.md). Its id is fix-a-8.

**How it showed.** It took about 100 KiB more each minute, for 13 minutes, among two ledgers.

**Cause.** Each idle block's cursor goes into the memtable, and only synced commits count towards a flush.

**Fix to try.** Count unsynced bytes too, or keep those keys outside the trees.

**Test.** None is in the project.
