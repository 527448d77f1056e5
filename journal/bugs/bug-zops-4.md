# zops-4: a mirror did not repair the files from before a gap

**Found by** an outside check of the operator's tools.

**How it showed.** A store had a gap and an intact mirror. Its `damaged-1.history-*` files were zeroed. The next start copied the zeros to the mirror, and the older receipts were answered with 410.

**Cause.** No verification covers the files from before a gap, since some were damaged when they were set aside. So the store passed for intact, and its mirror was made equal to it. The scrubber passed over those files too.

**Fix.** Those files no longer change, so two copies can be compared without either being whole (`older_files.rs`).

- At a start, a copy wins if it has every intact frame of the other, and more. An `offsets` file has no checksums, so it counts as having the frames that it leads to.
- The scrubber of a store with a mirror compares the two copies of each such file. A difference stops the replica, as other damage does, and its next start repairs it.

**Rejected.** Verifying those files like the others would call both copies damaged for as long as there is a gap.

**Test.** `testing/regressions/store/zops_4_mirror_repairs_older_files.py`, and `older_files` in the store's tests, which damages each kind of file. The script's `--running` waits minutes for the scrubber, so it is run by hand.

**Cost.** A start with a mirror and a gap reads the older files once more, and the scrubber's pass is longer by their size.

**What remains.** If both copies of one file get new damage, in different frames, one copy is kept and the other's intact frames are lost. An older file that the store has lost, or that is cut short there, is noticed only at the next start.
