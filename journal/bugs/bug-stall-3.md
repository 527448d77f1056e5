# A source whose clock was ahead was stopped, not delayed (stall-3)

**How it showed.** An independent review of stalls set one ledger's clocks 3 s ahead of another's, under load. Nothing was applied in 70 s.

**Cause.** A destination refuses a certificate from more than `max_clock_skew_ms` ahead. The relayer always retried under the newest certificate, which on a busy source is always too early.

**Fix.** The relayer remembers the certificate of a lane's first retransmission. If a second is due before those messages are applied, it keeps to that certificate until they are.
An acknowledgement that has had no effect is repeated beside the newest. This needs no clock, and one message at a time from a Byzantine relayer does not reset it.

That left a delay of up to twice the excess and three seconds. So each replica now also tells relayers its time once a second, and a relayer holds each certificate until the time that f + 1 of a quorum report allows it.
It keeps 256 for each lane, and thins them evenly beyond that. If the estimate is too high, as just after a leader has dated a block ahead, the first rule still keeps the lane moving.

**Tests.** `a_busy_source_whose_clock_is_ahead_is_delayed_by_the_excess_and_no_more`, `a_busy_source_whose_clock_is_ahead_is_delayed_and_not_stopped`, and `testing/regressions/stall/clock_ahead.py`.

**Cost.** Each replica sends each relayer one more small message a second. An excess of over ten seconds is rounded up by about a hundredth.
If those reports take longer than the allowed skew to arrive, the relayer waits for the difference needlessly. A lane that has stalled for another reason takes one more round trip to catch up.
