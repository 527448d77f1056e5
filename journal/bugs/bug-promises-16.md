# promises-16: a replica without the validators' time asked for it only every 10 s

**How it showed.** Two replicas restarted while two of four validators were down, so their ledger's time lagged. Once every node was ready again, a payment to that ledger still waited about 8 s. The check of the promises from outside found it.

**Cause.** Only a starting replica asked a silent validator again soon. One that had joined its running peers was not starting, although it had no clock yet.

**Fix.** A replica asks again every 500 ms until it has had the validators' time once.

**Tests.** `a_replica_that_joined_without_the_validators_learns_their_time_as_soon_as_they_return`, in simulated time.

**Cost.** Two connection attempts a second to each silent validator, while fewer than 2f + 1 have answered. While a ledger's time lags, a deadline is still judged by that time, and not by the wall clock.
