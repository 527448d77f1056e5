# Within one set, a failed row's key could not be used again

**How it showed.** An outside check of the clients gave `pay_many` two rows with one key, of which the first was too large. The second failed too, although the guide says that a failed row leaves its key unused.

**Cause.** `pay_many.sql` took each later row with a key for a repeat of the first, and failed it if that made no send.

**What failed.** Paying the later rows in a further pass gave 8 deadlocks in 2 × 100 concurrent calls, since it locks accounts out of order. Undoing the debits and starting again gave 2, and took 15 s for 10,000 good rows beside 200 overdrafts with one key. Neither gave the results of single payments. From a balance of 1,000, the rows `a` 1,001, `a` 600, `b` 700, `c` 400 and `c` 1 should pay 600 and 400.

**Fix.** A later row has its turn in the one order of all debits, by sender, asset and index. The stored sends between two such rows are debited together. Those 10,200 rows took 0.7 s, against 0.3 s for the good rows alone, in one run on a busy machine.

**Other assets.** A later row in another asset still failed, since its turn could come before the first row's. Now a sender's turns follow the order of its rows, and a set first locks each sender for which it has several assets. A set with one asset of that sender waits for no second, so it closes no cycle. Without that lock 14 of 2 × 20 concurrent calls deadlocked, and with it none. Looking for such senders took 12 to 20 ms of a call of 440 to 650 ms, for 20,000 rows on a busy machine.
Undoing the debits was written once more, and given up by reading: a transaction that waits for a row whose subtransaction has committed waits for the whole transaction, even if an outer block is then undone. An advisory lock for each sender would overflow the server's lock table.

**Tests.** `key_of_a_failed_row.py`, `the_key_of_a_failed_row_goes_to_a_later_row_as_it_would_among_single_payments`, `sets_whose_rows_take_over_keys_do_not_deadlock`, `the_key_of_a_failed_row_goes_to_a_later_row_of_any_asset` and `sets_whose_keys_go_to_other_assets_do_not_deadlock`.
