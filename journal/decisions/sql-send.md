# The SQL send debits by itself

**Problem.** `tidewater.send` returned `(id, is_new)` and left the debit to its caller. PostgreSQL evaluates `(f()).*` once for each column, so a wrapper could send twice for one debit, or see only the repeat and debit nothing.
Five rounds of fixes ([clients-41](../bugs/bug-clients-41.md), [database-48](../bugs/bug-database-48.md), [database-53](../bugs/bug-database-53.md)) searched query texts and call stacks for such calls. They still missed views, loops, cursors and nested comments, and failed correct batches.

**Decision.** `tidewater.pay` returns one number and calls the owner's `debit`, so any number of evaluations has as many debits as sends. The twelve functions of the search are deleted.
A function with a random key could still pay twice, with two debits. So a second new send under one `statement_timestamp()` fails unless it declares a batch. The flag cannot be avoided, since a double evaluation looks exactly like a batch.
`ledger.pay` at first declared one, because its callers already sent batches. That was wrong: a row-returning function that gave it a random key paid twice. Batches now have [a function of their own](sql-sets.md).

`debit` must return the account. An `update` that matches no row is the commonest mistake in such a function, and a `void` hook would let it create money.

**Spellings of an account.** Three designs were weighed.

| design | why not |
| --- | --- |
| Store the key under the account that `debit` returns | The debit then precedes the key's check. Undoing it needs a subtransaction for each send, and a repeat can fail for lack of the funds that the first send took. |
| Let `apply` return the credited account | It changes every owner's function, and leaves the rows that are already stored hidden. |
| **One function, `account(address)`** | Chosen. It serves keys and views, and old rows too. `pay` fails if `debit` names another account, so an owner who needs it finds out at the first odd spelling of a sender. |

**The example's balance.** A payer summed all of an account's credits whenever its cached total fell short. Marking credits as counted would rewrite each row, and a mark by step would miss deposits.
So each entry records its transaction id, and a payer adds only those at or above the last snapshot's `xmin`. A dump's ids mean nothing in another server, so the mark names its server and table.

**Files.** Nineteen migrations had defined `commit` four times. Now each subject has one file, which every upgrade runs again, and a test compares an upgraded schema with a new one.
