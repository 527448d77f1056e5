# store-1, ops-3: a kill during a start cost a mirrored replica its good copy

**How it showed.** Outside checks of the store and of the operator's tools killed a mirrored replica while it started. With a new, empty mirror it never started again.
If it ran without its mirror and got it back later, the old mirror replaced the store, and a confirmed payment was gone.

**Cause.** A tie went to the mirror, and the other copy was marked `incomplete` before anything differed. A marked copy was then ignored, whatever it held, and a run without a mirror kept the mark.

**Fix.** A marked copy is verified and ranked like any other. The mark now only says that its damage hides no later block, and a start without a mirror removes it. Equal copies are not written to.
A file that differs is replaced atomically, after the files to which it refers, and removals come last. So a copy that was slightly behind is intact after a kill at any write.

Marking only before a real write was the first idea. It is not enough: a kill in the middle of a commit makes the copies differ, and stores that an earlier release marked would still be ignored.

**Tests.** `a_crash_at_any_write_of_a_start_leaves_an_intact_copy_intact`, and `testing/regressions/store/store_1_mirror_marks_good_store_incomplete.py`, whose `--new-folder` is ops-3.
The script now leaves the mark itself, since a start with equal copies no longer does.

**Cost.** A file that differs is copied whole. A very old mirror needs room for its old files beside the new ones, or else must be emptied first.
