# PostgreSQL: a queue with a cursor of transaction ids

**Problem.** Any number of applications send inside their own transactions, which commit in any order. The agent must take each send once, and no application may slow it.
Three traps were known from a prototype. A counter row for each lane allowed 8,000 sends a second. One row lock on an account stopped every lane. One long reader slowed the sequencer from 0.8 to 115 ms.

## Finding the waiting sends

| option | result |
| --- | --- |
| A counter row for each lane | Writers queue behind one row, and an open transaction stops them all. |
| A cursor over `id` | A send that commits late is behind the cursor, and a rolled-back id looks the same as a late one. Not built. |
| Stored snapshots as the only truth, as in PgQ | No deletes, but transaction ids mean nothing after `pg_dump` and a restore into another server, so sends would be skipped. Not built. |
| A queue, read from its start | Correct, but it reads every dead row that a long reader keeps. Measured below. |
| **A queue, and a cursor that is only a hint** | Chosen. A row in the queue is the truth. The cursor is the set of transaction ids that may still have rows. |

The cursor is an `int8multirange` in a session variable. A stored cursor would be a row that every step updates, whose old versions a long reader would keep.
For the same reason each step inserts its own row and deletes its predecessor's by key, and a deletion of records starts where the last one ended.

`cargo run --example step_time RATE SECONDS [long-reader]` measures one step, with its sync, on a local server with 333,334 accounts. Each payment is sent, numbered and settled, and one credit arrives for each.
3,333 a second is one database's part of `postgres.toml`. These are single runs of a development build, on a 32-core machine that was busy with other work. The first three ran at the same time.

| payments a second | case | step at the median | p99 |
| --- | --- | --- | --- |
| 3,333 | 130 s, no reader | 2.7 to 3.5 ms | 5.5 to 14 ms |
| 3,333 | 130 s, one snapshot held throughout | 2.8 to 3.5 ms | 5.4 to 17 ms |
| 3,333 | the same without the cursor, at 10 s and at 60 s | 7.6 ms, then 70 ms | 19 ms, then 124 ms |
| 15,000 | 20 s | 7 to 8 ms | 36 to 42 ms |
| 30,000 offered | it carried 22,000 each way | 200 ms | 340 ms |

The ranges are over periods of 10 s. A step of 17 payments spends 1.9 ms in SQL: 0.65 on the credits, 0.5 on five lanes' queues, 0.4 on numbers and outcomes, and 0.2 on the lease and the records.
One connection does all of that, which sets the ceiling. `ledger.pay` takes 0.17 ms.

**Bloat.** With default autovacuum the queue had 19 MB after 130 s and two vacuums. Under the long reader it grew by 0.4 MB a second, and the step's time did not change.
History costs about 470 bytes for a payment out and one in, besides the agent's records and the owner's books, until it is pruned.

## One message's failure

A savepoint for each message would cost a subtransaction for each. So the owner's function gets the whole batch, and the batch is bisected only if that fails: about 2 log n calls for one bad message, and 2n at worst.
Errors are classed by a list of those that pass, and every other one is a refusal, since a refusal is refunded and a blocked lane is not. The exception is a function that also fails on an empty batch, which would otherwise refuse everything.

## What a role with no privileges can lock

PostgreSQL takes the lock of `CREATE RULE` before it checks privileges, and a waiting exclusive lock blocks everyone behind it. With one session reading `pg_class`, a second session of `tidewater_app` kept every new connection
waiting until the first had committed, 3 s later. So the tables are in schemas that applications cannot name, and an optional event trigger refuses their DDL. It is optional because it needs a superuser.

`NOTIFY` is outside the step, on a connection of its own. It takes a server-wide lock at commit, and fails once a listener that never reads has filled the queue.

## Commits that a standby lacks

A commit whose wait for the standby is cancelled succeeds with only a warning, and is then visible on the primary. The connector closes the connection on that warning.
`Open` always writes, so it returns only once the standby has everything that it read. The test `a_step_that_is_visible_on_the_primary_alone_is_never_reported` covers both.
