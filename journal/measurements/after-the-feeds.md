# Speed after the gateway's feeds and the shorter step

**HTTP is quicker at the 99th percentile, the databases are no quicker that these runs can show, and every scenario still misses a limit.** All 22 audits were clean.

## Method

`2fe935e7` and `01cbc6fd` alternated three times, in release builds, on an idle AMD EPYC of 32 cores without AVX-512. Only the newer commit played the last five scenarios, so their comparison is with [single runs of `f77db8d8`](after-the-deletion.md) on another day.
The virtual cores waited 122, 7 and 8 s for the host in the turns of `2fe935e7`, and 454, 45 and 20 s in those of `01cbc6fd`, which were over three times as long. So the first turn is the least reliable. No run is left out.

## Results

Times are from send to receipt, in the order played.

| scenario | commit | applied, a second | p50, ms | p99, ms | cores | recovery, s |
| --- | --- | --- | --- | --- | --- | --- |
| `main-job.toml` | `2fe935e7` | 19,985, 20,027, 20,035 | 66, 59, 57 | 172, 90, 81 | 17.9, 18.2, 17.5 | |
| | `01cbc6fd` | 19,969, 19,973, 20,020 | 78, 56, 58 | 212, 80, 84 | 18.5, 16.8, 17.9 | |
| `postgres.toml` | `2fe935e7` | 18,901, 19,012, 18,808 | 1,156, 333, 403 | 7,332, 7,647, 9,503 | 23.5, 24.0, 24.4 | 13.3, 5.4, 11.5 |
| | `01cbc6fd` | 15,981, 20,153, 19,195 | 449, 271, 421 | 24,592, 936, 6,590 | 19.9, 22.7, 23.9 | 5.9, 4.6, 5.5 |
| `postgres-standby.toml` | `01cbc6fd` | 19,922, 19,959, 19,991 | 248, 306, 274 | 1,659, 1,193, 1,014 | 21.4, 18.8, 19.6 | 2.3, 2.1, 2.4 |
| `postgres-bulk.toml`, turn 2 | `01cbc6fd` | 83,616 | 1,404 | 24,281 | 15.2 | |
| `over-http.toml` | `01cbc6fd` | 19,738, 19,960, 19,898 | 499, 217, 214 | 1,958, 1,474, 981 | 23.1, 23.7, 23.7 | 0.1 at most |
| `http-storm.toml`, turn 2 | `01cbc6fd` | 23,502 | 440 | 19,972 | 23.7 | |
| `banks.toml`, turns 1 and 3 | `01cbc6fd` | 11,847, 12,463 | 650, 461 | SQL 68,551, 43,680; HTTP 11,796, 2,208 | 20.2, 20.1 | 24.2, 6.5 |

- **`postgres-bulk.toml` was worse than before**: 83,616 a second against 97,541, in one run each. We do not know whether that is the host or a change of ours.
- **The failover of `postgres-standby.toml` delayed the other lanes more**: 4.6, 2.2 and 1.0 s, against 0.7 in the one earlier run. That cause is not known either.
- **The [unprepared poll](what-limits-banks.md) was not the only limit of `banks.toml`.** Preparing it halved the databases' cores, from 13.2 to 6.3, and SQL's p99 is still 44 to 69 s. From final to applied it is 1.6 and 5.4 s, so the wait is before the send or for the outcome.
- `http-storm.toml` answered 15% of its 6.9 million polls, and `banks.toml` 92 and 98%. These runs lack [the polls' own bulkhead](../decisions/gateway-feed.md).

## What was not done

`banks.toml` does not pass, so `target-banks.toml` was not played on many machines. The outages, the wide networks and the other scenarios were not played again.
Replicas that pull a backlog, parallel execution, the cheaper block, gathered headers, statuses from memory, the cut-off, files of payments, dashboards, keys in an HSM and a TypeScript SDK were not built.
