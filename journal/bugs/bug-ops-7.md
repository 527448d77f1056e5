# ops-7: `reconcile` and `adopt` failed against a ledger of one replica

**How it showed.** An outside check of the operator's tools lost 100 payments to such a ledger. Both commands then failed every time, with "too many streams on one connection".

**Cause.** They read 32 blocks at once, each by a stream of its own, and a replica allows 16 on a connection. Four replicas shared that load.

**Fix.** They read 12 at once. A read that finds no free stream waits for one until its deadline, since a replica frees a stream only some time after its end.

**Test.** `testing/regressions/ops/ops_7_adopt_too_many_streams.py`.

**Cost.** From afar, a long lost history takes up to 2.7 times as many round trips.
