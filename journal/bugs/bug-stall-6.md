# One replica held a backlog to 2 MiB/s (stall-6)

**How it showed.** In an independent review of stalls, a faulty replica granted the lane's last message in answer to every claim while its ledger was down. After the heal, 160,000 messages of 2 KB took 53 and 90 s, and 3 s without it.

**Cause.** A relayer limits repeated reads, so that a captured destination cannot make it read without end. It counted a whole read as repeated if any one of its messages had been read before.

**Fix.** It no longer asks whether a read is repeated. Every read takes its size from the lane's bucket, and messages that were read add four times their size when the cursor first passes them. A cursor that goes back earns nothing.

**Tests.** `grants_of_single_messages_do_not_slow_the_backlog_around_them` plays the attack with no clock, and fails without the fix. `testing/regressions/stall/replica_grants_single_messages.py --full` now drains in 5 s with debug programs at a load average of 90.
At 230 it took 22 s, and at 180 it was as slow as its control, so at that size it measures the machine. CI runs it at a fifth of the size, which the first credit would have covered before the fix too.

**Cost.** A captured destination can have each message read about four times, where it was twice. A faulty replica can still empty the bucket during an outage. The first read then waits for up to 3 s, and the bucket grows fourfold with each round trip.
Against one that stayed after the heal and granted random chunks, the full backlog took 9 s at a load average of 90.

**What failed on the way.** The bucket at first began full, with four times the old credit. A captured destination then got 17 reads a second, where its test allows 10, so it begins with the old credit again.
