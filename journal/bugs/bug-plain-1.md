# Two wrong clocks put a ledger an hour ahead (plain-1)

**How it showed.** A check from outside restarted two replicas with clocks an hour fast while two of four validators were down. The ledger's time leapt, and since it never falls, its lanes stood for an hour.

**Cause.** Until the validators had answered, a replica used the upper median of its peers' clocks, with no bound.

**Fix.** Until then its time is at most that of the blocks which it has seen, advanced by its monotonic clock, plus one second. That second is granted once. Granted for each block, it would add up to an hour in minutes.

**Tests.** `blocks_that_are_dated_at_the_bound_never_push_it_ahead`, and `testing/regressions/plain/clock_leap.py`.

**Cost.** A replica that starts beside a halted ledger, and reaches too few validators, lags by the halt and refuses proposals with the true time. If it is needed, the ledger then makes blocks only when such a replica leads,
until the validators answer. Not measured. A replica that is told to skip the validators has no bound.
