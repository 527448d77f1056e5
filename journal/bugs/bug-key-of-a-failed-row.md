# Within one set, a failed row's key cannot be used again (open)

**How it showed.** An outside check of the clients gave `pay_many` two rows with one key, of which the first was too large. The second failed too, although the guide says that a failed row leaves its key unused. Nothing is debited.

**Cause.** `pay_many.sql` takes each later row with a key for a repeat of the first, and fails it if that made no send.

**What failed.** Two fixes were built. Each paid the second row, and each broke something worse.

| `pay_many` | deadlocks in 2 × 100 concurrent calls | 10,000 good rows beside 200 overdrafts with one key |
| --- | --- | --- |
| as it is | 0 | 0.3 s |
| pays the later rows in a further pass | 8 | 0.5 s |
| undoes the debits, puts each later row in the failed one's place, and debits again | 2 | 15 s |

Each figure is from one run. The calls paid from two accounts, and one caller's first row failed. A further pass locks that account after the other, although the guide promises that calls do not deadlock. Undoing still deadlocked, probably because a waiter goes on waiting for the whole transaction.
Neither gave the results of single payments. From a balance of 1,000, the rows `a` 1,001, `a` 600, `b` 700, `c` 400 and `c` 1 should pay 600 and 400. The first fix paid 700 and 1, and the second 600 and 1.

Until it is fixed, send the failed later row again in another call.

**Test.** `testing/regressions/record/key_of_a_failed_row.py`, which is expected to fail.
