# Large notices made a backlog drain ten times more slowly (users-5)

**How it showed.** An independent review of what users can send queued notices of 1 MiB for 70 s, within one account's budget. A payment after the heal took 29 and 79 s, against 3.2 s for the same bytes in notices of 16 KiB.

**Cause.** A page of the outbox is 64 messages whatever their size. Each read loaded the whole page twice and hashed it, so one message cost 128 MiB. A relayer also read each chunk of 8,192 messages one read at a time, and such a backlog is a single chunk.

**Fix.** A page above 128 KiB is stored in parts, each with its own checksum, and its first frame lists its leaves and the parts' sizes. A read loads only the parts that it needs. A relayer whose read was filled by few messages makes four such reads side by side.
In development builds at a load average of 80 to 90, the payment took 7.0 s with the first change, and 3.5 s with both.

**Tests.** `a_read_among_large_messages_costs_about_as_much_as_it_returns` in the store, `large_messages_are_read_side_by_side_and_small_ones_behind_them_at_once` in the relayer,
and `a_backlog_of_large_notices_drains_as_fast_as_one_of_small_ones` on real processes, which now counts the bytes that the source reads.

**Cost.** The layout of large pages has changed, and each takes 2 KB more. Those that an earlier release wrote are still read, as slowly as before.

**What remains.** Ten minutes of a lane's whole byte budget are 2.4 GB, whatever the messages' size, and at the rates above that takes well over ten seconds. A bound on large messages alone would only make an attacker send smaller ones,
and a bound on all would refuse payments early in an outage. On a machine with a saturated disk and a load average of 240, 361 notices took 44 s with the first change alone, and at a load average of 400, 772 took 83 s with both. No long backlog was timed on a quiet machine.
