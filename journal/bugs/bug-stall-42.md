# A restored destination got its lost messages back at 2 MiB/s (stall-42)

**How it showed.** A tester of the fix of stall-6 restored a ledger that had lost 400 MB of notices. A third had come back after 50 s, where all had taken 15 s before that fix.

**Cause.** That fix refunds a read when the cursor first passes it, and remembered only the highest such number. A restore moves the cursor below that, so nothing was refunded, although the relayer had never read those messages.

**Fix.** It remembers the refunded ranges. Each message still earns one refund.

**Tests.** `a_restored_destination_gets_at_full_speed_what_was_never_read_for_it`, and by hand `stall/slow_after_a_restore.py`, which failed without the fix.

**Cost.** Up to 4,096 ranges for each lane.

## Messages that the relayer had read before

**How it showed.** The first fix's author saw by reading that these still came again at 2 MiB/s until the relayer was restarted, as they had before stall-6.

**Cause.** Each message earned one refund for as long as the relayer ran.

**Fix.** A relayer forgets a lane's refunds when it learns of a new era of the destination. That takes the signatures of the destination's governors, so its captured replicas cannot cause it.

**Tests.** `each_recovery_of_a_destination_lets_its_messages_be_read_again_and_nothing_else_does`. `stall/slow_after_a_restore.py --read` plays it on real processes, but has not been run.

**Cost.** A ledger's governors can have each message to it read about four more times with each recovery.
