# Python said "not yet" for an applied payment when its gateway hung

**How it showed.** In the recorded check a gateway said "not yet" at 10 s, and was paused at 12 s, when the payment was applied. At 36 s `wait` raised `NotYet`.

**Cause.** When its own deadline cut a request short, the client kept the last answer, however long that request had been silent.

**Fix.** It keeps that answer only if the last request was not overdue, which is 5 s after its `wait_ms`. Otherwise it raises a plain `TimeoutError`.

**Cost.** None. `NotYet` can still be as old as one long poll and those 5 s.

**Test.** `test_not_yet_does_not_outlast_a_gateway_that_has_fallen_silent` in `sdk/python/tests/test_proxy.py`.
