# recovery-gives-up: a recovery's commands ended at one silent read

**How it showed.** On overloaded cores, `recovery adopt --timeout 180` ended with "too few replicas answer" in two of the project's tests.

**Cause.** It compared the lane and planned its resumption once, whatever its timeout. Likewise `recovery order` asked only once whether its ledger runs or has lost blocks.

**Fix.** `adopt` repeats those reads until its timeout. `order` asks again for 10 s, as its survey does.

**Test.** `an_adoption_waits_for_a_ledger_that_is_silent_for_less_than_its_timeout`. The change to `order` has none of its own.

**Cost.** An order for a ledger that is down fails 10 s later.
