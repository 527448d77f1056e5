# database-31: good payments were refused because they shared a step

**How it showed.** An owner's function kept running totals with one `insert … on conflict do update`. Ten payments to one account held the lane for a minute, and then nine were refused. One at a time, all ten arrived.

**Who found it.** A tester of the clients and connectors.

**Cause.** Since [database-4](bug-database-4.md), a step has only one call of the owner's function that takes effect. Of effects that failed only together, the later one was treated as bad.

**Fix.** Unless the owner raises that error itself, the step fails and names the effect. The agent at once makes a step of the effects before it. If the conflict is between lanes, each lane gets a step of its own. An effect is judged only once it fails alone.

**Tests.** `testing/regressions/database/refused_for_company.py`, which failed before. `an_error_or_a_deferred_constraint_that_lasts_…` asserted the old rule, and now asserts the same four refusals over two steps.

**Cost.** A function that often meets such conflicts gets small steps, and many failed ones. Not measured.

**What failed on the way.** Several calls in one step would have been faster, but a function that does its work once for each step would then skip credits silently.

**What failed on the way (database-34).** A tester of this fix found that returns which fail only together shared one backoff, so forty would have taken hours. Such a return now has none, and one is credited in each step. `returns_in_company.py` shows it.
