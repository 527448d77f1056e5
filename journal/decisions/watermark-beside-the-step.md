# The watermark beside the next step, and fewer copies in a step

**With standbys on a real disk, a receipt takes 7 to 10% less at the median. In sets, the agent's thread takes 10 to 15% less, and the step's backend 6 to 9%.** That is far from what `postgres-standby.toml` and `postgres-bulk.toml` need, and neither was played at full size with these changes.

**Method.** Release builds without LTO, against `42474383`, on PostgreSQL 15. The machine was crowded, and runs in turn differed fivefold: six such runs were thrown away. So the two versions ran at the same time, and only the figures of one pair can be compared. Each network has two databases, four validators and one relayer. Every audit was clean.

## Where the loop's time went

These are single runs before the changes. The first column samples the agent's writing backend, at 3,000 pipelined payments a second with two standbys. The second has the functions' own times on the busiest ledger of a shortened `postgres-bulk.toml`, which carried 74,000 a second on that machine. Both include waits for a core.

| share of the loop | with standbys | in sets |
| --- | --- | --- |
| the step's SQL | 26% | 53%: credits 17, reading the sends 14, records 7, numbers and outcomes 7, the queue 6 |
| its sync and its standby | 17% | about 1% |
| the check of the second copy | 8% | |
| the watermark's sync and standby | 21% | 1% |
| the agent, while the backend is idle | 26%, of which the journal is 11 | 38%, of which the journal is 6 |

The agent's thread has a flat profile. Encoding and digesting the result took 20% of it, making messages 15, encoding the call 8, decoding the reply 8, pages 7, the journal 7, and planning 4.

## The watermark

A step waited in the server for the previous watermark's commit. That write now goes on the reading connection, so a step has two syncs in series, and the third runs beside them. It is as durable as before.

| what it needed | why |
| --- | --- |
| It no longer locks the lease. | The next step holds that lock. It only let a new agent end a session that held the watermark's row, which is now skipped. |
| A step inserts the previous step's number into the watermark, and deletes it before its commit. | The owner's `apply` may sum `tidewater.received` for a limit. It has always seen every earlier step, and would otherwise have raced with the watermark. |
| The watermark's index is not unique. | The step and the watermark would wait for each other's row. |

**Cost.** A read of old records waits for a watermark that is being written. If the last standby is lost at that moment, it waits until the session ends, 30 s later. An agent that may have only three connections can then make no new session until a standby returns, and it could make no step anyway.
A fourth connection would avoid both, but the guide promises three. The third connection ends sessions that block the server, so it must never wait.

| 3,000 a second, with two standbys | before | after |
| --- | --- | --- |
| median from send to receipt, ms | 79, 119, 116 | 73, 109, 104 |
| p99 | 125, 209, 170 | 119, 204, 162 |
| steps a second | 83, 56, 57 | 90, 62, 68 |

The gain is half of the 21%. We did not find out why: the two commits still share one WAL.

## Copies and plans

The agent no longer clones a result to digest it. The connector copies each column of a reply once, and edits the amounts itself. The server no longer compresses the ids in `last_step`, or plans `lock_senders` for each set.

| 20,000 a second in sets of 50, in memory | before | after |
| --- | --- | --- |
| cores of the agent's thread, on the ledger that sends most | 0.155, 0.157, 0.150 | 0.131, not sampled, 0.135 |
| cores of its step's backend | 0.340, 0.342, 0.342 | 0.311, not sampled, 0.320 |
| cores of both databases | 2.34, 2.36, 2.36 | 2.18, 2.21, 2.22 |
| median from send to receipt, ms | 185, 182, 180 | 181, 179, 178 |
| p99 | 254, 237, 232 | 252, 233, 234 |

**The changes were not measured one by one.** Both tables have all of them. The first one's steps hold about 50 messages, and the second one's syncs cost nothing, so each mostly shows its own section. By the profiles, the compression was 3.5% of the backend, and the clone about 5% of the agent.

## What was not built

| option | finding |
| --- | --- |
| Plan the next step during this one. | Planning is 4% of the agent's thread. The rest needs the step's result, and the next step stores what that execution produces. |
| Convert the sends in the connector. | In a loop over 6,000 sends, the server's 5.6 µs for each fall to 3.5, or to 3.0 if it reads them in the order of their ids. Some of that would move to the agent, which is in the same loop, and the check before an upgrade would need both forms. |
| Read the waiting sends on the reading connection during the step. | It would take about 14% out of the loop, by the table. It needs a second scan of the queue, or a second round trip. |
| Sum the credits after the step. | It was not tried. All of the credits are 17% of the loop. |

The last two are the ones to try next.
