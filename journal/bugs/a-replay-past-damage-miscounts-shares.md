# A replay past a damaged step can miscount spare shares (open)

**Found by** [the reading of the databases' fixes](../reviews/reading-of-the-databases-fixes.md). Nothing was run. Its id is fix-b-7.

**How it showed.** Among six ledgers or more, an intact step with many small sends would fail its check, if an earlier, damaged frame had named its lanes.

**Cause.** `widen` counts shares by bytes only, and a share also grants a count of sends.

**Fix to try.** Count both.

**Test.** None is in the project.
