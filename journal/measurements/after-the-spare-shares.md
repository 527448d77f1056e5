# Speed after the spare shares and the watermark beside the step

**These runs show no gain over `2fe935e7`, and every scenario still misses a limit.** All 17 audits were clean.

## Method

`2fe935e7` and `36d4052c` alternated in release builds, on an AMD EPYC of 32 cores without AVX-512, with PostgreSQL 15. The first turn had seed 7, and the second seed 1. A third did not fit, so this is one pair short of the rule.
**The host was busy.** The virtual cores waited 16 and 1,174 s for it in the turns of `2fe935e7`, and 1,301 and 2,053 s in those of `36d4052c`, which were twice as long. So only the first turn of `2fe935e7` was quiet, and the manual keeps [the quieter runs of `01cbc6fd`](after-the-feeds.md). No run is left out.

## Results

Times are from send to receipt, in the order played.

| scenario | commit | applied, a second | p50, ms | p99, ms | cores | recovery, s |
| --- | --- | --- | --- | --- | --- | --- |
| `main-job.toml` | `2fe935e7` | 19,997, 19,937 | 59, 252 | 85, 468 | 17.9, 18.8 | |
| | `36d4052c` | 19,998, 19,982 | 73, 75 | 143, 155 | 18.4, 18.2 | |
| `postgres.toml` | `2fe935e7` | 18,897, 17,258 | 286, 661 | 17,318, 34,341 | 23.6, 22.0 | 7.3, 14.9 |
| | `36d4052c` | 19,020, 17,613 | 322, 733 | 16,302, 27,673 | 22.8, 21.3 | 5.8, 9.2 |
| `postgres-bulk.toml` | `2fe935e7` | 97,638, 89,763 | 348, 938 | 4,272, 15,884 | 15.4, 16.6 | |
| | `36d4052c` | 95,195, 86,460 | 921, 2,109 | 7,524, 19,677 | 15.5, 16.2 | |
| `postgres-standby.toml`, turn 1 | `36d4052c` | 19,975 | 409 | 3,060 | 20.1 | 2.8 |
| `over-http.toml`, turn 2 | `36d4052c` | 19,886 | 570 | 1,669 | 21.5 | 0.2 |
| `http-storm.toml`, turn 2 | `36d4052c` | 22,340 | 450 | 17,629 | 21.3 | |
| `banks.toml` | `36d4052c` | 10,439, 12,367 | 1,948, 961 | SQL 69,665, 8,413; HTTP 10,813, 4,809 | 18.4, 18.7 | 21.3, 6.9 |

- **`postgres-bulk.toml` was worse than `2fe935e7` in both pairs**, by 2.5 and 3.7% of its rate. The agent's journal, which that commit lacks, could explain it, and so could the host. We did not separate them.
- **`banks.toml` depends on its seed.** Seed 7 puts the busiest lane on a database. Lifting [that lane's limit](what-limits-banks.md) did not shorten the wait over SQL in this run.

## What was not done

`banks.toml` does not pass, so `target-banks.toml` was not played on many machines. The outages, the wide networks and the other scenarios were not played again.
Replicas that pull a backlog, parallel execution, the cheaper block, gathered headers, statuses from memory, dashboards, keys in an HSM and a TypeScript SDK were not built.
