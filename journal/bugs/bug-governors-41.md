# governors-41: after a join, `up` called a network up while a founder did not answer

**How it showed.** A network with a third ledger was resumed while one founder's replicas were paused. `up` said that it was up.

**Who found it.** A tester of the operator's tools.

**Cause.** It compared the number of ready ledgers, the newcomer included, with the number of founders.

**Fix.** It waits for each founder, except one whose connector is started separately.

**Test.** `testing/regressions/governors/up_after_a_join.py`, which failed before.

**Cost.** None that we know of.
