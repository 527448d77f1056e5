# database-4: one bad payment made the owner's function decline 98 good ones

**How it showed.** A function that opens one journal for each step declined 98 good payments beside one bad one. With a temporary table, the agent exited again and again.

**Who found it.** A check of databases from outside, on real processes.

**Cause.** Bisection kept the writes of each half, so the function ran several times in a step.

**Fix.** Every probe is undone, and the function is then called once with the effects that remain. If they fail together, a binary search finds the first with which they do, and the call is repeated without it.

**Tests.** `the_search_for_a_bad_effect_leaves_no_trace_of_any_call_but_the_last`, and `testing/regressions/database/bisection_refuses_good.py`, also with `--temporary`.

**Cost.** A step with an error applies its good effects once more. Not measured.
