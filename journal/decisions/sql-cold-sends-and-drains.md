# Cold sends, and the copies of a step

**Problem.** `postgres.toml` carried 19,000 of 20,000 payments a second in 25 cores, a send cost 3.3 to 3.6 times a plain debit with an outbox row, and a backlog drained at 47,000 a second. **Only the send now meets its target.**

## Where the cores go

These are single runs of the new code with one seed, on a quiet 32-core EPYC without AVX-512 IFMA. No earlier commit ran beside them. `postgres.toml` was shortened to 25 measured seconds, with the crash 2 s after them, and `postgres-bulk.toml` to 16.

| cores | `postgres.toml` | `postgres-bulk.toml` |
| --- | --- | --- |
| the backends that send | 14.8 | 7.4 |
| the load, which the bench does not count | 2.8 | 1.4 |
| validators and attackers | 3.1 | 1.4 |
| agents | 1.9 | 1.8 |
| the backends that make steps | 1.8 | 3.4 |
| relayers | 1.4 | 1.1 |
| readers of outcomes | 0.2 | 0.3 |

A single send takes 760 µs there, and about 200 on one warm connection. Each of 384 backends has its own plans and catalog caches, and 40 connections that take turns show the same cost without a network. The plain debit slows down as much.
The limit is the busiest database, which is offered about 8,000 a second. Of its 64 connections 25 wait for the WAL, 11 for a page and 2 for a row, and 9 run.

| `postgres.toml` | the busiest database's sends | applied, a second | p99 before the crash | `recovery_s` |
| --- | --- | --- | --- | --- |
| `max_wal_size = 256MB`, a checkpoint every 6 s | 7,437 | 19,189 | 4.7 s, rising | 6.6 |
| the same, and submissions wait for a checkpoint's step that is near | 7,100 | 19,087 | 4.2 s, rising | 5.2 |
| that wait, 1 GB and `checkpoint_timeout = 30s` | 7,923 | 19,862 | 2.1 s | 6.5 |

The wait saved 0.3 cores and no time, and is not kept. Local servers now have 512 MB, which was **not measured**: 1 GB [once took over ten seconds to replay](../bugs/bug-known-16.md), and this run crashed after less than half of that.
`postgres-bulk.toml` applied 96,470 a second, with a p99 of 2.8 s. Its busiest database sent 40,000 a second, and made a checkpoint every 2 s.

## A single send

These are the backends' processor times on PostgreSQL 15 and a busy machine, with the variants taking turns. *Cold* has 40 connections and Zipf accounts, of which about half have not paid before. Differences under 5% are noise.

| | cold | warm |
| --- | --- | --- |
| before | 1 | 1 |
| a first payment is one insert, and `pay` has fewer expressions | 0.88 | 0.96 |
| the owner's function is not looked up by name, and its answer is checked in place | 0.80 | 0.90 |
| the gate's row says whether keys were pruned, and no row of arguments is built | **0.80** | **0.85** |
| a plain debit and outbox row | 0.33 | 0.27 |

With two million earlier sends and `jit = on`, `payment_cost` gave 2.65 times the floor, in one run. The table gives 2.4 cold and 3.1 warm.
A second, shorter validation gained 5% warm and nothing cold. Fewer `SET` clauses, no second lookup of the account, and a register that is frozen into the plan each gained under 3%. The heap could not be put on huge pages.

## A drain

A step of 65,536 messages touched 12 KB of new memory for each. PL/pgSQL copies an array that a query returns, and a custom plan copies its parameters.

| | the database's time for a message |
| --- | --- |
| before, without a network | 22.7 µs |
| the array is passed on in simple expressions, and a refused effect becomes a null in place | 16.0 µs |
| before, in a network on a busy machine | 18.7 µs, and 40,000 a second |
| the connector sends the finished array too, on that machine | 12.0 and 14.1 µs, and 68,000 a second in the first |
| the same on the quiet machine, with 1.2 million messages | 10.2 and 11.3 µs, and **81,000 and 72,000 a second** |

The agent adds 2.1 µs, in turn with the database. About half of the database's time is the example's books. Keeping freed memory, or asking for huge pages, removed three quarters of the remaining page faults and no time.
What is left is to plan the next step during this one's commit, which can gain a sixth, and to write the history on a second connection.

## Another ledger's users still fill the disk (known-18)

Nothing was built. Deleting the records of steps that are mostly refused would let any user erase the proofs of the payments in those steps, which a restore needs too.
Cutting the refused bodies out of a record keeps them, but every reader expects one delivery to carry a whole event. Neither bounds notices to an account that exists.
