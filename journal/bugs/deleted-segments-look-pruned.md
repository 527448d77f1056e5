# Segments that are deleted under a running agent look pruned (open)

**Found by** [the reading of the databases' fixes](../reviews/reading-of-the-databases-fixes.md). Nothing was run. Its id is fix-b-8.

**How it showed.** `health` would show no gap, although no earlier backup can be replayed.

**Cause.** [A late start](a-lost-journal-was-no-gap.md) is told by segment 0, and the next segment keeps its higher number.

**Fix to try.** Record the step to which the owner has pruned.

**Test.** None is in the project.
