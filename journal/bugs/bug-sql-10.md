# sql-10: a bad payment got a good one refused

**How it showed.** An owner required a notice before each payment. An unannounced payment in the same step got an announced one refused.

**Who found it.** An outside check of the connectors.

**Cause.** Bisection tried each half of the batch alone.

**Fix.** `find_failures` tries prefixes, without the refused effects. After two errors it tries one bisection that keeps the passing halves, and then undoes it. A function need not work twice in one transaction (database-4), so that counts only if each failed effect also fails alone in the same way.

**Tests.** `sql_10_probe_out_of_order.py`, and the two tests named `a_step_with_many_errors_*`.

**Cost and limits.** Each error repeats the accepted effects before it, which took quadratic time in the first fix: a check of the clients measured 30 s for 4,000 payments with 400 errors, against 0.7 s before. Ending a step after 32 such errors still took 20 s. That remains the cost wherever the single pass does not count. A function that treats a batch otherwise than its effects in order can still refuse a good message.
