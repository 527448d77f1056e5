# A source whose clock was ahead was stopped, not delayed (stall-3)

**How it showed.** An independent review of stalls set one ledger's clocks 3 s ahead of another's, under load. Nothing was applied in 70 s.

**Cause.** A destination refuses a certificate from more than `max_clock_skew_ms` ahead. The relayer always retried under the newest certificate, which on a busy source is always too early.

**Fix.** The relayer remembers the certificate of a lane's first retransmission. If a second is due before those messages are applied, it keeps to that certificate until they are.
An acknowledgement that has had no effect is repeated beside the newest. This needs no clock, and one message at a time from a Byzantine relayer does not reset it.

Releasing certificates by an estimate of the destination's clock would lose less time. It was not built: an estimate that is too high, as after a leader has dated a block ahead, brings the stall back.

**Tests.** `a_busy_source_whose_clock_is_ahead_is_delayed_and_not_stopped`, and `testing/regressions/stall/clock_ahead.py`.

**Cost.** The delay is up to twice the excess and three seconds, and not the excess alone. A lane that has stalled for another reason takes one more round trip to catch up.
