# clients-40: Python's `wait` called a credited payment displaced while its source did not answer

**How it showed.** A source was restored and recovered, a new payment took a lost number, and the destination credited it. With one of the destination's replicas stale and the source down, 12 or 13 of 200 calls of `wait`
raised `Displaced`, which invites a second payment. A tester who attacked the fix of [clients-6](bug-clients-6.md) found it.

**Cause.** When the source was silent, the gateway returned the first receipt that verified, which could be a stale replica's. Python took any receipt of other bytes for a displacement that the source had confirmed.

**Fix.** When the source is silent, the gateway takes the receipt from f + 1 current replicas. That is not enough before the adoption, when all of them hold the lost bytes. So the receipt route has a new parameter,
`confirmed=true`, which answers `unavailable` until the source does, and Python asks with it before it raises `Displaced`.

**Test.** `python_wait_displaced.py`. It shows the stale replica. No test shows a silent source before the adoption.

**Cost.** While the source is silent, a status or a receipt takes more round trips (not measured), and Python's `wait` for a displaced message ends in `TimeoutError`. An older gateway does not honour the parameter, so upgrade the gateway with the client.
