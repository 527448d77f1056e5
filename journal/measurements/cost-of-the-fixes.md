# What the fixes have cost

Release builds of `3dea7f5b` and of the nearly final code, in alternating runs on a 32-core AMD EPYC without AVX-512, whose host had other tenants. All twelve audits were clean, and every run missed some limit of its scenario.
The main job used seed 1 and `8ab99d9f`. The outage used seeds 1 and 2 with `37c323b8`, and seed 3 with `8ab99d9f`. Each cell has the three runs in order.

| | limit | `3dea7f5b` | with the fixes |
| --- | --- | --- | --- |
| `main-job.toml`: p99 from send to receipt, in ms | 50 | 292, 82, 81 | 247, 108, 161 |
| its cores | 14 | 19.6, 16.8, 16.7 | 20.1, 18.1, 18.6 |
| its memory, in GB | | 6.3, 5.9, 5.9 | 6.9, 6.4, 6.5 |
| `outage.toml`: recovery, in s | 10 | 30.2, 25.7, 27.8 | 38.1, 35.1, 40.3 |
| its p99 from final to applied on the other lanes, in ms | 200 | 253, 162, 215 | 241, 210, 272 |
| its memory, in GB | 16 | 11.9, 11.5, 12.0 | 12.5, 12.6, 12.7 |
| its honest relayers' uploads, in GB | | 3.8, 3.3, 3.3 | 5.9, 5.6, 5.5 |

**The fixes made the long outage's recovery about ten seconds slower,** and the relayers upload about 60% more during that scenario. The cause was not looked for.
They also cost about 8% more processor time and 0.6 GB of memory. In the one pair of main jobs that the host did not disturb, the p99 rose from 82 to 108 ms.
The [changelog](../../CHANGELOG.md) lists the changed formats, and each bug's entry its other costs.

## An earlier measurement

Release builds of `3dea7f5b` and `f4017a3b`, in three alternating runs with seed 1, on a 32-core AMD EPYC without AVX-512. All twelve audits were clean.
The machine's host had other tenants, and latency rose with the time that its processors waited, for both commits. Each cell has the three runs in order.

| | `3dea7f5b` | `f4017a3b` |
| --- | --- | --- |
| `main-job.toml`: p99 from send to receipt, in ms | 102, 274, 83 | 255, 161, 149 |
| its cores | 18.0, 20.7, 17.6 | 22.0, 21.0, 19.0 |
| its memory, in GB | 6.0, 6.6, 5.8 | 6.8, 6.4, 6.2 |
| `outage-short.toml`: recovery, in s | 5.2, 4.4, 3.9 | 8.3, 5.0, 5.3 |
| its memory, in GB | 7.7, 7.7, 7.5 | 8.7, 9.0, 8.5 |
| Processor time of both, in s | 2,552, 2,669, 2,438 | 2,836, 2,746, 2,637 |
| Time waited for the host, in s | 82, 413, 4 | 322, 133, 18 |

Both commits kept up 20,000 messages a second. The fixes cost about 8% more processor time, up to 1 GB of memory, and about a second of recovery.
The quietest pair suggests a worse p99 too, 149 ms against 83, but the ranges overlap and the cause was not looked for.
Every run of both commits missed the main job's limits on cores and latency, and the outage's limit of 3 s.

## The long outage

`outage.toml` was played three times on a release build of `198b5b4b`, on the same kind of machine, with seeds 1 to 3. **Every run missed both of its time limits.** All 12.8 million messages were applied, none was resent or given up, and the audits were clean.

| | limit | the three runs |
| --- | --- | --- |
| Recovery, in s | 10 | 39.7, 35.6, 37.0 |
| p99 from final to applied on the other lanes, in ms | 200 | 251, 213, 217 |
| Memory, in GB | 16 | 12.9, 12.6, 12.8 |

The table at the top compares it with `3dea7f5b`. The drain took 320,000 messages a second, where that commit took about 270,000 in `outage-short.toml` above. Much earlier commits recovered in 11 to 15 s,
on other machines. The harness raises the budgets for this scenario, so it does not test the bound on queued fuel at its default.

## Backups, stamped bodies, private ledgers and the new SQL send

Release builds of `488b43de` and `e04f08c7`, in three alternating runs with seed 4701, on a 32-core AMD EPYC without AVX-512. All twelve audits were clean, and every run missed a limit.
The host took cores away in the first two runs of `488b43de` and the first of `e04f08c7`, so only the last pair is quiet. The bench's networks are open, so privacy's own cost is not in these figures.

| | `488b43de` | `e04f08c7` |
| --- | --- | --- |
| `main-job.toml`: p99 from send to receipt, in ms | 444, 274, 136 | 339, 166, 126 |
| its cores | 21.4, 21.8, 18.6 | 21.2, 21.1, 18.5 |
| `postgres.toml`: applied, a second | 18,771, 17,551, 18,965 | 16,796, 17,876, 17,686 |
| its p99, in s | 17.9, 23.9, 8.7 | 27.7, 20.9, 22.3 |
| its cores | 24.2, 23.4, 25.0 | 25.3, 26.0, 25.7 |

The main job shows no difference. **The databases carry about 6% less, in more cores.** The changes were not timed one by one. The likeliest cause is the send's new calls of `debit`, `account` and the gate.
