# The main job and the databases, against `5a7d5a61`

`tidewater bench` played each scenario three times with release builds of `5a7d5a61` and `cad92025`, alternately, on an otherwise idle 32-core AMD EPYC. All twelve audits were clean.

| | `5a7d5a61` | `cad92025` | limit |
| --- | --- | --- | --- |
| `main-job.toml`, p99 from send to receipt, ms | 176, 127, 128 | 81, 81, 82 | 50 |
| its cores | 20.2, 18.1, 18.7 | 16.8, 16.9, 17.4 | 14 |
| `postgres.toml`, applied a second | 16,665, 16,228, 17,246 | over 19,800, 19,612, 19,190 | at least 19,800 |
| its p99 from send to receipt, s | 32.2, 26.8, 32.8 | 0.63, 3.0, 5.2 | 0.1 |
| its recovery from a killed database, s | 14.0, 7.4, 9.1 | 7.2, 6.3, 3.7 | 10 |

Every run missed its limit of latency. The host was busy during the first run of `5a7d5a61`. Only the rates that missed their limit were kept exactly.

`cad92025` has the speed work of `a81831cd` as well as the fixes after it, so the table does not show what a fix costs by itself. That work alone had measured 79 to 80 ms in 16.3 cores, and 18,900 to 20,100 a second, on another day.

## The fixes of standbys and restores

`aecb033a` adds the check of a standby's position after every commit, and the fixes of ops-5, ops-6 and the claims. The method is the same, on another day. All six audits were clean.

| `postgres.toml` | `cad92025` | `aecb033a` | limit |
| --- | --- | --- | --- |
| applied a second | 17,769, over 19,800, 18,035 | 19,726, over 19,800, 18,296 | at least 19,800 |
| p99 from send to receipt, s | 19.3, 2.2, 14.7 | 3.1, 2.4, 11.5 | 0.1 |
| recovery from a killed database, s | 5.8, 5.1, 5.7 | 6.7, 9.2, 7.8 | 10 |

The recovery was slower in every run, by 0.9 to 4.1 s. The other figures differ less than one commit's runs do.

## The main job after the fixes of hangs and queued calls

`2be84b0c` has all of the above too. The method is the same, and all six audits were clean.

| `main-job.toml` | `cad92025` | `2be84b0c` | limit |
| --- | --- | --- | --- |
| applied a second | 19,990, 20,013, 19,961 | 19,992, 19,972, 19,962 | at least 19,800 |
| p99 from send to receipt, ms | 117, 95, 91 | 89, 154, 82 | 50 |
| cores | 18.1, 17.8, 17.5 | 18.0, 18.4, 17.3 | 14 |
| seconds that its processors waited for their host | 40, 29, 8 | 23, 93, 1 | |

The latency follows the last row, and shows no cost.

## All the fixes up to `233cc77f`

The method is the same, and all twelve audits were clean. Later fixes change only restores, repairs and the search for keys, and were not timed with these.

| | `5a7d5a61` | `233cc77f` | limit |
| --- | --- | --- | --- |
| `main-job.toml`, p99 from send to receipt, ms | 163, 128, 150 | 89, 82, 81 | 50 |
| its cores | 19.8, 18.9, 19.3 | 17.3, 17.0, 17.0 | 14 |
| `postgres.toml`, applied a second | 14,920, 18,159, 17,134 | 19,060, 19,668, 19,998 | at least 19,800 |
| its p99 from send to receipt, s | 41.2, 19.6, 24.0 | 22.4, 4.0, 2.8 | 0.1 |
| its recovery from a killed database, s | 15.1, 6.3, 8.2 | 13.8, 6.3, 5.7 | 10 |
| seconds that the processors waited for their host, over both scenarios | 71, 9, 11 | 35, 5, 8 | |

The recovery of 13.8 s breaks the promise. The host was busy then, but we have not shown that no stall is left in it.

## The main job after the last fixes

The method is the same, and all six audits were clean. The databases were not timed again.

| `main-job.toml` | `5a7d5a61` | `1762b388` | limit |
| --- | --- | --- | --- |
| p99 from send to receipt, ms | 189, 120, 108 | 81, 80, 82 | 50 |
| cores | 20.3, 17.7, 17.7 | 16.7, 16.4, 17.2 | 14 |
| seconds that the processors waited for their host | 33, 1, 1 | 2, 1, 2 | |
