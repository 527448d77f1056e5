# `health` and `status` trusted their caller's clock

**How it showed.** A fast clock made live ledgers look stalled, and a slow one hid a payment that waited.

**Cause.** Ages were the caller's time less a block's.

**Fix.** Ages use the time that f + 1 of the ledger's replicas bracket. A replica reports the time that its next block would have. Its raw clock would not do: a ledger whose clocks are all wrong follows the validators'.

**Tests.** `testing/regressions/reads/wrong_clock_of_caller.py` and `testing/regressions/governors/health_with_a_fast_clock.py`.
