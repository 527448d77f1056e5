# aops-1, aops-2: a damaged mirror's repair collided with the backup, or did not use it

**Found by** an outside check of the change that lets `restore` begin the repair of a damaged mirror whose store is lost.

**How they showed.**

- aops-1: the backup was from a time when the store had a gap. The next start replaced the mirror's files by the backup's, and the only copy of the blocks after the backup was gone.
- aops-2: the mirror had a damaged block that the backup had, and a snapshot over 1,000 blocks later. The repair still left a gap.

**Cause.** `restore` renamed the mirror's files to `damaged-1.*`, which the backup's older files were called too, and a start makes files of one name equal. And the backup only became the live store, which a repair discards when it skips to a snapshot.

**Fix.** The mirror takes a number above those in every given copy and in the host's stores. The backup is quarantined beside it, as a further source.

**Tests.** `aops_1_damaged_mirror_and_backup_with_a_gap.py` and `aops_2_repair_from_a_mirror_keeps_the_backup.py`, in `testing/regressions/store`. The second takes minutes, and is run by hand.

**Cost.** The store and the mirror each hold one more copy of the backup until the repair ends.

**What remains.** By reading, names can still collide if a second `restore`, before the start, installs another backup with a gap. So can the files from before the mirror's own gap, if the backup has a different one.
