# sweep-1: a backup that was lent to a repair cost it the later inbox records

**Found by** reading the repair while writing [the sweep](damage-sweep.md). It was shown on the store alone, and not on the programs.

**How it showed.** A store with 59 records in its inbox archive was quarantined, and given a backup from height 20. The repaired store had 19.

**Cause.** A request was answered by the first quarantined store that had anything, and the backup comes first. A page of the archive claims the whole range asked for, even beyond its store's newest block.

**Fix.** The pages of all older stores are merged. That also fills in a record that is damaged in only one of them.

**Test.** `an_old_backup_that_is_lent_to_a_repair_hides_no_later_record`, in the store's `inbox_archive.rs`.

**Cost.** A repair reads the archive of each older store.
