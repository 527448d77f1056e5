# What the work on many ledgers and on drains gained

Three alternating runs of `488b43de` and `3d7abec1`, in release builds, on 32 quiet AMD EPYC cores without AVX-512. Both ran rules 1. Every audit was clean, and every run missed a limit.

| | `488b43de` | `3d7abec1` |
| --- | --- | --- |
| `main-job.toml`: p99 from send to receipt, ms | 151, 110, 134 | 80, 88, 84 |
| p99 from final to applied, ms | 106, 79, 99 | 52, 59, 55 |
| cores | 19.0, 18.1, 18.1 | 16.6, 17.0, 16.7 |
| disk, GB | 3.9 | 4.1 |
| `backlog-under-faults.toml`: recovery, s | 9.7, 8.4, 9.1 | 6.7, 7.1, 7.0 |
| the other lanes' p99, ms | 129, 111, 116 | **147, 151, 149** |
| disk, GB | 12.3, 12.2, 12.6 | **13.4, 13.7, 13.5** |

The faster drain costs the other lanes about 30 ms at the 99th percentile, and a tenth more disk. We did not look for the cause of either.

## Sixty-four ledgers, and six databases

The same method, with `52412af3` under rules 2. Its audits were clean. `488b43de` left messages unapplied on all 4,032 lanes in each run of `wide.toml`.

| | `488b43de` | `52412af3` |
| --- | --- | --- |
| `wide.toml`: applied, a second | 138, 62, 30 | 20,017, 19,984, 19,989 |
| p99 from send to receipt, ms | none | 384, 389, 387 |
| cores | 19.6, 21.1, 18.7 | 13.0, 13.3, 13.3 |
| memory, GB | 19.3, 20.9, 19.2 | 13.3, 13.3, 13.2 |
| `postgres.toml`: applied, a second | 19,282, 18,179, 18,554 | 18,974, 19,109, 19,294 |
| p99 from send to receipt, s | 7.4, 17.6, 23.3 | 8.1, 14.6, 14.9 |
| cores | 25.4, 25.1, 25.6 | 25.0, 25.0, 25.2 |
| memory, GB | 6.6, 6.3, 6.4 | 7.0, 6.9, 6.9 |

`wide.toml` passed three times. `postgres.toml` missed in all six runs, and its rate and p99 show no gain beyond the noise. It makes one transaction for each payment, so sets do not help it.

## A join and a change of committee among 100 validators

The same method, with `e99e267d`, whose audits were clean. It passed `changes.toml` twice, and missed in the first pair, whose host was busy. `488b43de` missed three times, and rejected valid transactions in its first run.

| | `488b43de` | `e99e267d` |
| --- | --- | --- |
| p99 from send to receipt, s (limit 2) | 36.8, 12.0, 8.2 | **2.3**, 1.7, 1.6 |
| the longest from final to applied, s (limit 3) | 42.9, 16.7, 13.4 | **3.5**, 2.9, 2.8 |
| cores | 22.6, 22.2, 22.5 | 11.9, 10.6, 10.7 |

## The commands among 128 ledgers

One run of the test build, with four validators and 300 messages a second. `lanes` took 2.7 s, `health` 2.9, `positions` 0.8 and `limits` 0.4, where the goal is 2.
`lanes` and `up` showed a rate of 42 to 73 a second, and the explorer 330. The cause is not known.

## The first whole run of the tests under rules 2

It shared its machine with builds and other networks, at a load average of 150 to 750.

- **It found a doubled payment.** After a change of committee a ledger took the step's addresses for the committee's. It then asked no validator, and passed its restore check. `6e66b8a0` fixes that.
- The client refused every source's receipt after an adoption, which failed three tests. `verify` refused a receipt that was saved as it was served, and a replica gave a reader that was behind one receipt at a time.
- One test's bound was for the old default budget, one unit test had not followed a changed factor, and one expected what a recovery no longer loses. There were also import cycles, a broken link, a test's header of the old form and a planted bug that no longer compiled.
- Seven tests with deadlines failed, and so did `abuse` and the database's `runbook_restore.py`. We take the load for the cause, but showed that only for `abuse`. All nine passed unchanged in the next run, on a quiet machine, where only one more import cycle failed.

An idle replica of the test build takes 8% of a core, as it did at `488b43de`. Twenty networks at once thus burn 17 of 32 cores, so the run slows down several times when other work takes a third of the machine.

A third run failed only `idle_lanes`, which counted 23 reads and allows 22. A restarted relayer shared a read only among the lanes whose cursors it learnt together, so its first reads now wait up to 2 s for the rest. `a_relayer_reads_each_source_at_once_although_its_destinations_answer_one_by_one` forces that order, and counts the same 23 reads without the wait.

## At `a27270a3`

Three alternating runs of release builds, on 32 cores without AVX-512. The host was busy during the first pair. Every audit was clean, and only `wide.toml` passed.

| | `488b43de` | `a27270a3` |
| --- | --- | --- |
| `main-job.toml`, p99 in ms | 453, 133, 130 | 202, 82, 85 |
| its cores | 21.2, 18.2, 18.8 | 18.6, 17.1, 17.3 |
| `backlog-under-faults.toml`, s | 14.0, 13.1, 8.9 | 14.4, 5.9, 6.1 |
| `capacity.toml`, a second | 65,196, 75,917, 81,343 | 79,608, 83,151, 84,301 |
| `wide.toml`, p99 in ms | not played | 381, 366, 387 |
| its cores | | 11.0, 10.5, 11.1 |
