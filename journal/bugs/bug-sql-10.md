# sql-10: a bad payment got a good one refused

**How it showed.** An owner required a notice before each payment. An unannounced payment in the same step got an announced one refused.

**Who found it.** An outside check of the connectors.

**Cause.** Bisection tried each half of the batch alone.

**Fix.** `find_failures` tries prefixes, without the refused effects. Keeping the passing halves applied would be cheaper, but a function need not work twice in one transaction (database-4).

**Tests.** `sql_10_probe_out_of_order.py` and `a_step_with_many_errors_is_cut_short_before_its_probes_take_quadratic_time`.

**Cost and limits.** Each error repeats the accepted effects before it, which took quadratic time in the first fix: a check of the clients measured 30 s for 4,000 payments with 400 errors, against 0.7 s before. A step now ends after 32 such errors, so a flood of alternating good and bad messages shortens every lane's steps. A function that treats a batch otherwise than its effects in order can still refuse a good message.
