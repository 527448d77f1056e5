# A step of a running replica's clock goes unnoticed

**How it showed.** By reading. `health` named no replica whose clock had stepped since its start, and went on naming one whose clock had been set right. After a suspend, block time lagged for up to a minute.

**Cause.** A replica reads the wall clock once, and compared only its monotonic time with the validators', once a minute.

**Fix.** The poll of the validators begins again when the two clocks part by a second, and reports the wall clock's own error. Block time still follows the monotonic clock and the validators.

**Test.** `a_running_replica_notices_at_once_that_its_clock_has_stepped`.
