# What the fixes of sends, marks and the archive's store cost

**The databases take about 8% more processor time, and `postgres.toml` missed its rate in two runs of three, where it had held it in all three.** The archive takes about 8% more processor time and 57% more space for each message. The main job shows no cost.
All twelve audits were clean, and every run of a scenario missed its limit of latency.

## Method

`42474383` and `647d65c0`, which is 73 commits later, alternated three times in release builds, the older first and with no warm-up. The machine was an otherwise idle virtual AMD EPYC of 32 cores without AVX-512, with 128 GiB, ext4 and PostgreSQL 15. Its host had other tenants.
Each turn ran the last three of these commands, as root. The two scenarios and the script are the same in both commits, and were not shortened. No run is left out.

```sh
cargo build --release
export TIDEWATER_BIN=$PWD/target/release/tidewater
testing/isolate $TIDEWATER_BIN bench testing/scenarios/main-job.toml --seed 1 --json
testing/isolate $TIDEWATER_BIN bench testing/scenarios/postgres.toml --seed 1 --json
testing/regressions/run testing/regressions/archive/keeps_up.py 20000 40
```

## Results

Each cell has the three runs in order. Times are from send to receipt unless stated. The wait for the host is the steal time in `/proc/stat`, over all cores.

| `main-job.toml` | `42474383` | `647d65c0` | limit |
| --- | --- | --- | --- |
| applied, a second | 19,990, 19,990, 19,990 | 19,997, 19,990, 19,990 | at least 19,800 |
| p50, ms | 61, 59, 58 | 63, 58, 58 | |
| p99, ms | 90, 85, 85 | 107, 83, 83 | 50 |
| p99 from final to applied, ms | 56, 54, 54 | 67, 53, 53 | 30 |
| cores | 18.2, 17.8, 17.3 | 18.0, 17.1, 17.3 | 14 |
| memory, GB | 5.8, 5.8, 5.8 | 5.8, 5.8, 5.8 | |
| waited for the host, s | 27, 13, 6 | 40, 2, 3 | |

The ranges overlap, and the p99 follows the last row. Every run also missed the limit for the worst lane.

| `postgres.toml` | `42474383` | `647d65c0` | limit |
| --- | --- | --- | --- |
| applied, a second | 20,092, 20,117, 19,855 | **19,178**, 19,936, **19,489** | at least 19,800 |
| p50, ms | 338, 348, 374 | 411, 336, 374 | |
| p99, s | 1.5, 1.5, 2.8 | **16.2**, 2.6, **13.4** | 0.1 |
| p99 from final to applied, ms | 265, 256, 268 | 319, 250, 286 | |
| cores | 23.1, 23.6, 23.0 | 24.4, 24.8, 24.6 | |
| those of the databases | 17.6, 18.0, 17.7 | 19.1, 19.2, 19.1 | |
| those of the agents | 1.6, 1.6, 1.6 | 1.6, 1.7, 1.6 | |
| memory, GB | 7.0, 6.9, 6.9 | 7.0, 7.0, 7.0 | |
| recovery from a killed database, s | 7.9, 6.2, 6.2 | 6.5, 6.6, 5.7 | 10 |
| waited for the host, s | 7, 6, 17 | 7, 1, 2 | |

- **The databases' servers take 1.1 to 1.6 more cores.** Those ranges do not overlap. The agents' do.
- **The rate and the p99 were worse in every pair,** though the newer commit never waited longer for the host. Its best run lies within the older one's range, so three runs do not fix the size of the loss.
- The added seconds are not between final and applied, so they are before a send is final or in the wait for its outcome.

| `keeps_up.py 20000 40` | `42474383` | `647d65c0` | limit |
| --- | --- | --- | --- |
| archived, a second | 19,713, 19,827, 19,724 | 19,917, 19,824, 20,013 | over 19,000 |
| processor time for each message, µs | 8.8, 9.0, 8.9 | 9.7, 9.6, 9.4 | |
| cores | 0.17, 0.18, 0.18 | 0.19, 0.19, 0.19 | 1 |
| bytes on disk for each message | 216, 213, 216 | 341, 339, 339 | |
| furthest behind, s | 1.1, 1.7, 1.6 | 1.3, 1.1, 1.7 | 5 |

All six runs passed the script's check, with no gap and no wait for the host. The script has no seed, no audit and no latency of payments.
The bytes are the space that one archive's folder takes after about 45 s, and not what was written to it. An older archive may differ.

## What was not done

The commits were not timed one by one, so the databases' cost is not traced to a fix. The send's new checks are a guess at its cause.
Only seed 1 was played. The seed decides how busy the busiest database is, so these figures cannot be compared with those of other seeds.
The two scenarios run no archives. `postgres-bulk.toml`, the gateways and the outages were not played.
