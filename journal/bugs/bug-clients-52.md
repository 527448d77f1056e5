# clients-52 and clients-51: a timeline gave a false time for the acknowledgement

**How it showed.** Once the source had pruned the true block, a timeline named one that was 32 s later (clients-52). At a load average of 341, two timelines gave an upper bound that was 3 s too early (clients-51).

**Who found it.** A tester of the clients, and the first outside checker in CI.

**Cause.** The search began at the oldest header that it could read, and acknowledgements are cumulative. It also allowed the clocks less skew than the ledgers do. When it failed, the time of the outcome stood in as a bound.

**Fix.** The search begins only at a header that is shown to be the first possible one, with the source's own limit on skew, and has five seconds instead of two. If it finds nothing, the bound is the present.

**Test.** `testing/regressions/database/acknowledgement_after_pruning.py`, which failed in three of three runs before, and which checks the bound too. clients-51's own failure was never made to recur, so it is not known why the outcome came first there.

**Cost.** A status reads a few more headers, and can take three seconds longer while its source is slow.
