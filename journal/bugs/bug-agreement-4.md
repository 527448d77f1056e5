# After a pause, a validator polled nobody for twice as long (agreement-4)

**How it showed.** An independent review of the agreement paused four validators for 35 s. They decided a change 70 s after they resumed.

**Cause.** The pause before the next poll of a peer was twice the time that the last poll took, without a bound. A relayer's poll for changes had the same pattern, with a factor of 100.

**Fix.** A validator times only the request itself, in ticks of 0.2 s, so a pause of its own counts as one tick at most. The relayer's pause is at most ten seconds.

**Tests.** `a_pause_delays_a_change_no_longer_than_it_lasts` and `a_slow_reply_counts_against_a_peer_and_a_pause_of_the_caller_does_not` in `stalled_changes`.

**Cost.** A Byzantine member whose replies take over 0.1 s to verify can take a little more of a relayer's time than before. A validator that is itself slow no longer
polls less often for that reason, beyond waiting for its own steps. Neither was measured.

**What failed on the way.** The first fix only capped a poll's time at its timeout of 3 s. Every pause therefore still ended in 5.2 s of silence, and a validator's own
slow steps, such as syncs, still counted twice against its peers. The first test then missed its limit of 10 s once, on a busy machine. With its limit and timing unchanged,
it now takes 39 to 41 s in all (six runs), against 44.6 s in a run before, at load averages of over 200.
