# A restored destination got its lost messages back at 2 MiB/s (stall-42)

**How it showed.** A tester of the fix of stall-6 restored a ledger that had lost 400 MB of notices. A third had come back after 50 s, where all had taken 15 s before that fix.

**Cause.** That fix refunds a read when the cursor first passes it, and remembered only the highest such number. A restore moves the cursor below that, so nothing was refunded, although the relayer had never read those messages.

**Fix.** It remembers the refunded ranges. Each message still earns one refund.

**Tests.** `a_restored_destination_gets_at_full_speed_what_was_never_read_for_it`, and by hand `stall/slow_after_a_restore.py`, which failed without the fix.

**Cost.** Up to 4,096 ranges for each lane.

**What remains.** Messages that this relayer has read from their source before, as for an earlier backlog, still come again at 2 MiB/s until it is restarted. So they did before stall-6.
