# A database's step in one round trip

**With 20 ms between an agent and its database, a receipt now takes 185 ms at the median, in place of 349. An idle step among 128 ledgers takes 2.4 ms, in place of 22.**
Beside its database an agent gains nothing that we could measure, and a payment's own share of a step is as dear as before.

**Problem.** A step waited for four round trips: a poll for callers who awaited the lease, the commit, the check of the second copy, and the watermark. The check often took more, because other sessions' commits moved its target.
Each lane also cost a step three statements and a rewrite of all lanes' cursors.

## The changes, and why no rule changes

| change | why it is safe |
| --- | --- |
| The check is sent with the commit, and waits in the server for up to 20 ms. | A connection runs its statements in order, and `tokio_postgres` promises to send them in the order in which they are first polled. So the reading follows the commit, as before. The connector still compares the two positions itself, and returns no result until a physical standby has reached the first reading's. A cancelled wait still closes the connection. |
| No poll is made for a caller, if the connector has `is_current`. | That call already answered during long steps, on the reader's connection. A caller still waits for a call that began after its question. A connector behind a socket keeps the poll. |
| The watermark is raised while the next step is planned and sent. | It names only a step that has its second copy and is in the journal, and its write is still durable. It is sent before the next commit, so a slow step cannot hold it back. Its failure ends the session, and the next session's first step raises it. |
| One statement takes from all lanes. | One snapshot decides which transactions have ended. It is older than the scan's, so each of their rows is visible. The cursor is still only a hint. |

The order of commit, second copy, journal and signature is unchanged. `Open`, the restore check and the replay wait as they did.

## Measurements

These are development builds on four cores of a crowded machine, with PostgreSQL 15 and data in memory, so syncs cost nothing. The first three changes were **not measured one by one**.

Two databases, each with a standby, exchanged 1,000 payments a second in sets of five, with a checkpoint every 20 ms. A proxy added 20 ms to each agent's round trip. The versions alternated.

| from send to receipt, in ms | before | after |
| --- | --- | --- |
| median | 349, 341, 356 | 185, 179, 199 |
| p99, whose goal is 250 | 476, 454, 485 | 244, 237, **308** |

The statement for all lanes was measured alone, by calling `commit` in a loop. These are medians of one run, in ms.

| a step that takes nothing from | before | after |
| --- | --- | --- |
| 5 lanes | 0.77 | 0.62 |
| 15 lanes | 1.86 | 0.67 |
| 127 lanes | 22.1 | 2.4 |

Without a delay, single runs of `tidewater bench` with two databases differ by no more than runs of one commit do. Every audit was clean.

| median and p99, in ms | before | after |
| --- | --- | --- |
| 1,000 a second, pipelined, with standbys | 91, 152 | 94, 177 |
| 16,000 a second in sets of 50 | 176, 242 | 177, 231 |
| 1,500 a second of 1 kB to 15 lanes, with a failover of 2 s | 375, 4,739 | 318, 4,997 |
| the same, its `recovery_s` | 2.1 | 2.3 |

## Why receipts were slow

- **`banks.toml`'s 64 s are not the steps'**, as far as a small copy shows. With 1 kB payloads, two standbys and a failover, but without status queries, the slowest receipts were those that waited for the failover. The load planned each status query anew, in the queue of its payments.
- **`postgres-bulk.toml` fills its busiest ledger's one sequencer.** This is an estimate. The database's part of a step takes about 11 µs for a send and 11 for a credit. The agents' own threads add 14 µs a payment in a development build, in turn with it. About 40,000 sends and 25,000 credits a second therefore need the whole second. **That is not mended.**

| a step of 3,000 sends and 3,000 credits | µs for one of each |
| --- | --- |
| the example's `apply` | 9.5 |
| reading the sends: 2.2 to find each, 2.0 for its bytes, 1.6 for what a replay needs | 5.6 |
| the queue | 2.5 |
| the agent's records, which take 8 µs a kB | 2.2 |
| numbers, outcomes and the rest | 2.6 |

No part can be halved by a local change. What is left is to overlap the agent with the database, and to sum credits after the step.

## Two syncs in place of three

A signature waits for two syncs: the commit's and the journal's. The third is the watermark's, and the next commit still waits for it in the server. None of these ways around it was built at first. [The third now is](watermark-beside-the-step.md).

| option | why not |
| --- | --- |
| Commit the watermark asynchronously. | A crash would hide rows that an application has seen. |
| Raise it in the next step's transaction. | Receipts would wait for that step, which the owner's function may hold for seconds. |
| Raise it on another connection. | An agent has three. Reads and the search for blocking sessions must not wait for a standby. |
| Sync the journal during the check of the second copy. | After a failover the journal could have a step that the store lacks, which looks like a restore. |
