# clients-41, database-20 and clients-45: an expanded `send` with a random key sent twice for one debit

**How it showed.** An owner's function wrote `select (tidewater.send(..)).*`, with a random key and a subquery as arguments. It debited 1,000 EUR and 2,000 arrived. The guard that [database-1](bug-database-1.md) had added caught only a repeated key, and so it also failed a batch in which two neighbouring rows had one key (clients-45).

**Who found it.** A tester of the clients, who attacked the fix of database-1.

**Cause.** PostgreSQL makes one call for each column. Each call had a key of its own, so `send` took them for a batch.

**Fix.** `send` now tells the places in a statement apart, and not the keys. The default of its last argument is a value that the planner computes once for each place. A batch calls one place many times. A statement that has sent from one place fails at any other, and sends nothing.
On PostgreSQL 15 each call of an SQL function has a plan of its own, so equal calls are still merged and a plain `.*` works. A server that shares such plans is detected, and there every `.*` of a new send fails.

**Tests.** `an_expanded_send_with_a_random_key_sends_nothing_and_a_batch_may_repeat_a_key`, which imitates such a server too, and the scripts `send_star_random_key.py` and `repeated_key_in_a_batch.py`, which both failed before. The list of functions that an application may call, in `an_application_can_neither_mint_…`, has the four new ones.

**Cost.** Two calls of `send` that are written in one statement fail. Each statement that sends plans one more small function, which was not measured. The schema has version 13. Only PostgreSQL 15 was tested.

**What failed on the way.** A scalar result was rejected: an owner's `select * into id, is_new` would go on working with a null flag, and would never debit.

## What remained: an owner's function that returns `send`'s row, and clients-55

**How it showed.** `select (f('k')).*` returned the id of a new send with `is_new` false, so its caller did not debit. If `f` made its own key, it sent twice. And a batch of over ten rows failed if its loop sent a notice (clients-55).

**Who found it.** A tester of the clients, who attacked the fix above.

**Cause.** Each evaluation of `f` runs a statement of its own, which is exactly what a batch does. For clients-55, `send` remembered only the last place, and the loop's own send replaced it.

**Fix.** From the second send of a client's statement on, `send` reads the call stack. Beneath a function that returns a row, a repeat of that statement's own send fails, and so does a new send if some statement's text expands a call. Places are now numbered in the order of their first calls, and only a step to a newer place is checked, so a loop may return to its batch.

**Tests.** `an_owners_function_that_is_expanded_into_its_columns_neither_hides_a_send_nor_makes_two`, `a_batch_may_send_from_its_loop_and_an_expanded_send_fails_even_after_repeats` and `batch_that_also_notifies.py`. All failed before.

**Cost.** A batch through a function that returns a row fails if it has one key twice, even if that function debits. It also failed correct batches, which is [database-48](bug-database-48.md). The schema has a new version.

**What failed on the way.** Failing every repeat within a transaction would have brought back clients-45 for `ledger.pay`. A function with a random key that is called twice in so many words, or by a view, still makes two sends: nothing tells that from a batch, and it reports both as new.
`a_view_that_expands_a_function_with_a_random_key_does_not_send_twice` and `nested_comments_hide_no_expansion` are expected to fail.
