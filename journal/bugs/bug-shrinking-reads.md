# A slow source made a relayer's reads ever smaller

**How it showed.** The outside check that forced [refused-1](bug-refused-1.md) saw a backlog move at 50 messages a second.

**Cause.** The relayer took every read of over a second for a narrow link, and halved the next. A source that takes that long for a read of any size drove it down to 64 messages, and it stayed there.

**Fix.** The duration of a small read at that floor is taken for the source's own delay. Twice that, and at most 4 s, no longer counts against later reads, so they grow again. A quicker read lowers the estimate, and a failed one clears it.
A link on which reads never reach the floor behaves as before.

**Tests.** `a_source_that_is_as_slow_for_small_reads_gets_large_ones_again` reads 256 messages at a time without the fix, and 32,768 with it. `a_narrow_link_keeps_getting_reads_of_about_a_second` guards the other side. Neither runs real processes.

**Cost.** On a link so narrow that even the smallest reads take a second, a read may grow to take five.

**What remains.** Reads first shrink to the floor, and need 22 answers to grow back. If all take between a half and one second, they keep their size.
