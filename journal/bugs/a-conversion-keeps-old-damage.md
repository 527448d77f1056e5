# The conversion of a damaged archive keeps its loss, unannounced (open)

**Found by** [the reading of the archive's fixes](../reviews/reading-of-the-archives-fixes.md). Its id is fix-a-7.

**How it showed.** 128 KiB of an old store's journal were zeroed. After the conversion a complete statement had 33 of 92 delivered payments as `unknown`, with no gap.

**Cause.** The old library cuts its journal off in silence, and the conversion copies the runs of outcomes unchecked.

**Fix to try.** Derive the positions from the rows, and make gaps that can be filled without the lost runs of sends. Refusing the store would take away all its other proofs, and an ordinary gap of outcomes needs those runs, so neither was built.

**Test.** None is in the project.
