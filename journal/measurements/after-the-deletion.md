# Speed after the lossy restore was deleted

**The new ways of restoring changed the speed little, and every scenario played here misses a limit.** All 19 audits were clean.
The worst are `http-storm.toml` and `banks.toml`, whose p99 from send to receipt is 63 s.

## Method

`2fe935e7` and `f77db8d8` alternated three times, in release builds, on an otherwise idle virtual machine: an AMD EPYC of 32 cores without AVX-512, with PostgreSQL 15.
Each turn played `main-job.toml` and `postgres.toml` with `tidewater-harness bench FILE --json`, and each turn of `f77db8d8` then played two or three more files. Every run drew a new seed, which we did not keep, and none is left out.
Times are from send to receipt. The cores include the attacking validators and relayers, and not the load. A figure in bold misses its scenario's limit.

The virtual cores waited 27, 2 and 8 s for the host in the turns of `2fe935e7`, and 16, 12 and 8 s in those of `f77db8d8`, which were two to three times as long.

## The two commits

Each cell has three runs, in the order played.

| `main-job.toml` | `2fe935e7` | `f77db8d8` | limit |
| --- | --- | --- | --- |
| applied, a second | 19,971, 19,992, 20,002 | 20,026, 20,014, 19,994 | 19,800 |
| p50, ms | 58.3, 55.7, 55.6 | 58.0, 56.1, 56.9 | |
| p99, ms | **86.2, 78.9, 79.3** | **83.0, 80.1, 82.6** | 50 |
| p99 from final to applied, ms | **54.2, 51.0, 51.5** | **53.1, 50.7, 52.7** | 30 |
| cores | **17.5, 16.8, 16.2** | **17.3, 16.8, 16.7** | 14 |
| of which replicas | 13.1, 12.5, 12.1 | 12.8, 12.4, 12.4 | |

The worst lane missed its 40 ms in all six runs too. In `f77db8d8` the honest validators took 1.7 cores, the honest relayer 0.4, the attackers 2.2 and the load 1.5.

| `postgres.toml` | `2fe935e7` | `f77db8d8` | limit |
| --- | --- | --- | --- |
| applied, a second | **19,079, 19,617, 18,973** | **19,185**, 19,829, **18,870** | 19,800 |
| p50, ms | 332, 321, 348 | 316, 1,278, 342 | |
| p99, s | **21.0, 3.5, 8.0** | **16.5, 2.9, 9.1** | 0.1 |
| recovery from a killed database, s | **13.6**, 6.5, 9.8 | 6.9, 5.7, 7.7 | 10 |
| cores | 23.6, 24.3, 24.6 | 24.1, 24.6, 24.1 | |
| of which databases | 18.2, 18.7, 19.3 | 18.5, 19.4, 18.8 | |
| of which agents | 1.56, 1.64, 1.54 | 1.66, 1.50, 1.54 | |
| peak disk, GB | 6.63, 6.62, 6.64 | 7.60, 7.57, 7.54 | |

The databases are overloaded in both commits, and the runs differ more than the commits do. We claim no gain in recovery, and cannot explain the one median of 1.3 s.

## One run each of `f77db8d8`

| scenario | applied, a second | p50, ms | p99, ms | its limit | recovery, s |
| --- | --- | --- | --- | --- | --- |
| `postgres-standby.toml` | 20,128 | 293 | **1,260** | 150 | 1.4 |
| `postgres-bulk.toml` | **97,541**, of 99,000 required | 591 | **5,575** | 1,000 | |
| `over-http.toml` | 19,841 | 583 | **3,674** | 250 | 0.1 |
| `http-storm.toml` | **18,212**, of 19,800 required | 3,967 | **62,652** | 500 | |
| `banks.toml` | **11,672**, of 12,800 required | 2,210 | 63,111 | | 6.9 |
| its senders over SQL | | 3,002 | **63,537** | 1,000 | |
| its senders over HTTP | | 1,969 | **13,271** | 1,000 | |

The worst second's p99 missed too: 5.5 s in `over-http.toml` and 63.5 s in `http-storm.toml`, against 1 s, and 63.7 s in `banks.toml`, against 2 s.
On the lanes that the failover did not touch, it was 0.7 s in `postgres-standby.toml`, within its 1 s, and **29.8 s** in `banks.toml`, against 2 s.

| cores | all | databases | standbys | agents | replicas | gateways | validators | relayers | attackers | the load, besides |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `postgres-standby.toml` | 22.5 | 13.8 | 2.7 | 1.8 | | | 2.0 | 1.4 | 0.8 | 2.1 |
| `postgres-bulk.toml` | 16.4 | 12.5 | | 1.8 | | | 0.9 | 0.9 | 0.2 | 1.4 |
| `over-http.toml` | 23.6 | | | | 15.8 | 3.4 | 3.2 | 1.3 | | 2.6 |
| `http-storm.toml` | 19.6 | | | | 12.4 | 3.8 | 2.4 | 1.1 | | 2.2 |
| `banks.toml` | 25.2 | 13.2 | 0.8 | 1.0 | 3.6 | 2.9 | 1.5 | 0.9 | 1.3 | 3.0 |

- **The long waits are mostly outside the relay.** From final to applied, the p99 was 87 ms in `http-storm.toml`, 225 in `over-http.toml`, 358 in `postgres-standby.toml` and 3,326 in `banks.toml`. We did not record whether messages waited before their send or for their receipt.
- **`postgres-bulk.toml` is the exception**, with 4,264 ms from final to applied, while almost half of the machine was idle.
- **`over-http.toml` now carries its rate and passes its audit.** It had collapsed to 7,200 a second, when [the bench measured its own faults](../decisions/bench-as-banks-run-it.md).

## What a mirror costs

**About 5 ms, 0.4 cores for six ledgers, and twice the disk, in one run of each.** Only a ledger of one replica can have a mirror, and the bench ignores `mirrors = true` for any other. So both runs are `main-job.toml` with `replicas = 1`.

| | p50, ms | p99, ms | cores | of which replicas | peak disk, GB |
| --- | --- | --- | --- | --- | --- |
| a single copy | 46.1 | **68.4** | 5.64 | 2.65 | 1.05 |
| with `mirrors = true` | 51.2 | **74.1** | 6.05 | 2.92 | 1.96 |

Both carried the full rate, and missed the same limits on latency as the main job. Runs of one commit differ by up to 7 ms in p99 and 1.3 cores above, so only the disk's figure is firm.
Each mirror was on its replica's own disk. One on another machine would add its round trips.

## What the agent's journal costs

**No time or cores that these runs can show, and probably 0.9 GB of disk for 1.3 million messages**, or 0.7 kB each. `2fe935e7` has no journal, and the agents' cores in `postgres.toml` are the same in both commits.
The commits differ in more than the journal, and we did not record the disk by role. The overload would also hide a few milliseconds.
