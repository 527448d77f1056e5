# The conversion of a damaged archive keeps its loss, unannounced (open)

**Found by** [the reading of the archive's fixes](../reviews/reading-of-the-archives-fixes.md). Its id is fix-a-7.

**How it showed.** 128 KiB of an old store's journal were zeroed. After the conversion a complete statement had 33 of 92 delivered payments as `unknown`, with no gap.

**Cause.** The old library cuts its journal off in silence, and the conversion copies the runs of outcomes unchecked.

**Fix to try.** Check that each row is under a run, and make gaps of the rest.

**Test.** None is in the project.
