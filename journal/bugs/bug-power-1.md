# A node confirmed on top of pages that a failed sync had dropped (power-1)

**How it showed.** A check from outside failed one sync on each replica of a ledger, on a model of the disk. They restarted and confirmed a payment.
After an orderly reboot all four stores were damaged, and the ledger halted. Validators forgot all their votes in the same way.

**Cause.** After a failed sync, Linux keeps the pages readable and marks them clean. A restarted node read its last record, synced, which wrote nothing,
and appended after a hole.

**Fix.** At its start a log writes its unconfirmed tail again, in place, and then syncs. In the store that is all after the last frame's `durable` mark.
In the write-ahead log it is the newest record, and the blocks by which the file has grown.

The consensus log already began with a fresh snapshot, and that was not enough. If the dropped record was itself a snapshot, the fresh one overwrote the
only segment that was on the disk, and a power cut at that moment left neither. Writing the same bytes in place has no such moment.

**Tests.** `MemoryDisk` now drops what a failed sync covered, as Linux does, so the simulation plays this too. See the two tests of a failed sync in the store's
`crashes.rs`, `what_a_failed_sync_left_readable_is_on_the_disk_once_the_log_is_open`, and `failed_sync_then_reboot.py` and `failed_sync_of_a_vote.py` in `testing/regressions/power`.
No failing device was used.

**Cost.** One small write for each log at each start, not measured.
