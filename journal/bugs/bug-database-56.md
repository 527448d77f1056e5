# database-56: a step of many slow returns stopped a database's ledger for good

**How it showed.** The owner's function took 16 ms a credit, and 2,048 sends were over the cap. The step that returned them passed its 30 s, and was repeated for ever.

**Who found it.** A tester of the clients.

**Cause.** The agent makes a step smaller after a timeout, but always reports all the returns of the step before. The fix of [database-44](bug-database-44.md) bounds them only after an error.

**Fix.** The PostgreSQL connector has its own limit on the returns that a step credits. It falls to an eighth after a failed step, halves after a slow one, and doubles after a quick one. The others wait in `pending_returns`, and follow 64 at a time.

**Tests.** `returns_that_are_too_many_for_one_step_are_credited_once_in_later_ones`, and `database/slow_returns.py`.

**Cost.** After failed steps, a send can be `returned` some steps before its value is back.

**What was rejected.** The request's `max_sends` is no bound, since a step has none while every lane has a queue. A bound in the agent would serve every connector, but a replay must then know how many returns each step reported. No stored step says so, and a wrong guess credits a return twice or never.

**Later.** The agent bounds returns too, for every connector. A stored step's share already fixes the bound, and steps of earlier releases, which reported all, are now recognisable. The returns that wait are in the snapshot. The test is `returns_that_fail_a_step_together_are_spread_over_several`.

**Still open.** A single return that takes over 30 s is tried again after each step that leaves it out on PostgreSQL. A connector behind a socket must credit one return for each lane within 30 s.
