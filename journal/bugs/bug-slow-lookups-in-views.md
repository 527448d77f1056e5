# A lookup by key took over a second under PostgreSQL's defaults

**How it showed.** A check that used the product as a bank would measured 780 ms of JIT compilation in a lookup of one send. `up` turns JIT off, which hid it. A listener's `where step > $last` started parallel workers.

**Cause.** The planner adds up both branches of a view, and the branch for untrusted logins reads every id. It also paired the listener's bound with the watermark, and takes such a range for one row in 200.

**Fix.** Conditions that always hold lower the estimate of that branch, and `step + 0` keeps the watermark out of the range. One run each, with a million sends on a busy machine:

| query | before | after |
| --- | --- | --- |
| by sender and key | 1,650 ms | 3 ms |
| by reference, which has no index | 1,640 ms | 90 ms |
| `outcomes where step > $last` | 15 to 33 ms | 3 ms |

**Test.** `a_lookup_is_not_compiled_and_a_listeners_query_is_planned_for_its_few_rows`.
