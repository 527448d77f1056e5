# A store took the loss of its oldest file for pruning

**Found by** a sweep that deletes each kind of file. A store without its oldest `inbox`, `archive` or `pages` file passed every check, and so did its backups. Only a backup of that very store could bring the file back.

**Cause.** A log began at whichever file was there.

**Fix.** A store lists its segments in `files-0-N`, and takes one off the list, durably, before it removes it. A listed file that is missing is damage, and any copy repairs it. A record of each log's first file would be smaller, but misses a file from the middle of an archive, whose older neighbours a start then removed as leftovers.

**Cost.** Three more syncs for each pruned segment, and four in each second with a new one, on the background thread. The loss of the list itself is not noticed, and it is written again within a second.

**Tests.** `a_lost_segment_of_any_log_is_damage_at_a_start_and_while_the_store_runs` and `a_lost_oldest_file_is_damage_that_any_copy_repairs`.
