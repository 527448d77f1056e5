# After a pause, a validator polled nobody for twice as long (agreement-4)

**How it showed.** An independent review of the agreement paused four validators for 35 s. They decided a change 70 s after they resumed.

**Cause.** The pause before the next poll of a peer was twice the time that the last poll took, without a bound. A relayer's poll for changes had the same pattern, with a factor of 100.

**Fix.** A poll counts as no longer than its timeout, and the relayer's pause is at most ten seconds.

**Test.** `a_pause_delays_a_change_no_longer_than_it_lasts` in `stalled_changes`.

**Cost.** A Byzantine member whose replies take over 0.1 s to verify can take a little more of a relayer's time than before. Not measured.
