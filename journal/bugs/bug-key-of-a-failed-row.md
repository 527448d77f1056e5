# Within one set, a failed row's key cannot be used again (open)

**How it showed.** An outside check of the clients gave `pay_many` two rows with one key, of which the first was too large. The second failed too, although the guide says that a failed row leaves its key unused. Nothing is debited.

**Cause.** `pay_many.sql` takes each later row with a key for a repeat of the first, and fails it if that made no send.

**Fix to try.** Pay such rows in a further pass. By reading, a simple one would lock accounts out of order, so that concurrent calls could deadlock, and would take quadratic time for many rows with one key. It was not built.

**Test.** `testing/regressions/record/key_of_a_failed_row.py`, which is expected to fail.
