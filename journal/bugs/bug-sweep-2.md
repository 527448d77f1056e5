# sweep-2: a lone store's lost oldest file passed for pruning

**Found by** [the sweep](damage-sweep.md).

**How it showed.** A ledger's only store, without a mirror, lost its oldest `inbox`, `archive` or `pages` file. `restore` was given a backup that had the file, kept the store and exited with 0. The ledger ran without that data.
Without the oldest `pages` file, the start also removed the lane's archive, which no longer adjoined it.

**Cause.** Pruning removes the oldest files, and a store does not record how far it has pruned. So it passed its verification.

**Fix.** A backup of the same store shows the loss (`lost_files.rs`). A lane's files count as lost if they lie before its archive, and inbox files if they also fit the inbox's share of `keep_bytes`.
`restore` gives a stopped replica's store those files, log by log, if it passes its verification with them.

**Rejected.**

- Lending every backup that reaches further back would mend `pages` and `archive`. It would not mend the inbox, whose backfill only appends, and only after a state sync.
- Recording each log's first file before pruning would make the loss damage. It changes the store's format.

**Test.** `testing/regressions/store/damage_sweep.py lone --only delete:inbox`, and `a_copy_shows_the_lost_oldest_file_of_each_log_but_none_that_would_be_pruned` in the store's tests.

**Cost.** For each backup, `restore` reads the store's history and one inbox segment of each lane, so many backups make it slower. It verifies the store once more for each log that has lost a file.
By reading, it also reports as lost, and brings back, archive chunks that had expired, until the replica expires them again. The fix wrongly took it that none ever does, as the comment of `lost_files.rs` still says.

**What remains.** The replica itself still does not notice the loss. `restore` passes over a store that runs or has a gap. A backup from before the store's last repair or state sync may not fit it, and one that has only the beginning of a lost `pages` file does not.
Nor does one that has a lost archive's range partly as `pages`, if the store has a later chunk: an outside check saw `restore` return nothing there, and exit with 0. No test shows these cases.
