# What each role costs from 6 to 128 ledgers

Release builds without LTO, on 32 quiet AMD EPYC cores without AVX-512. Every audit was clean. Each figure is from one run, except where three are given. No older commit was played beside them: the earlier figures are in [wide-and-drains.md](wide-and-drains.md).

## One load

`testing/by-width.py` plays 10,000 messages a second for 12 s, with one replica a ledger, 40 validators, 2 relayers and a checkpoint every 250 ms. Each figure is the sum over a role's processes.

| ledgers | 6 | 24 | 64 | 128 |
| --- | --- | --- | --- | --- |
| lanes that move in a round, calculated | 30 | 413 | 878 | 1127 |
| replicas: cores | 0.86 | 2.57 | 6.53 | 11.87 |
| *floor* | 0.19 | 0.26 | 0.41 | 0.65 |
| MB/s in, out | 7.1, 7.1 | 9.9, 23.2 | 15.9, 52.8 | 22.6, 103.3 |
| *floor* | 7.2, 5.7 | 10.0, 15.3 | 14.0, 28.3 | 17.2, 38.6 |
| GB of memory, of disk | 0.41, 0.16 | 1.39, 0.28 | 3.61, 0.62 | 7.61, 1.26 |
| *floor* | 0.01, 0.09 | 0.01, 0.11 | 0.02, 0.14 | 0.04, 0.17 |
| validators: cores | 0.40 | 1.10 | 2.76 | 6.17 |
| *floor* | 0.04 | 0.28 | 0.84 | 2.01 |
| MB/s in, out | 1.9, 0.1 | 14.8, 0.4 | 31.9, 1.0 | 47.7, 1.9 |
| *floor* | 1.0, 0.1 | 9.5, 0.3 | 21.1, 0.7 | 30.3, 1.3 |
| GB of memory, of disk | 1.01, 0.12 | 1.44, 0.30 | 2.35, 0.42 | 4.30, 0.68 |
| *floor* | 0.001, 0.000 | 0.014, 0.002 | 0.098, 0.015 | 0.393, 0.059 |
| relayers: cores | 0.19 | 0.43 | 1.08 | 2.02 |
| *floor* | 0.05 | 0.06 | 0.08 | 0.14 |
| MB/s in, out | 4.3, 4.2 | 6.5, 7.0 | 12.6, 12.9 | 28.7, 19.5 |
| *floor* | 4.2, 4.2 | 5.1, 7.0 | 6.5, 11.0 | 7.9, 14.2 |
| GB of memory (no disk) | 0.11 | 0.25 | 0.63 | 1.58 |
| *floor* | 0.004 | 0.004 | 0.006 | 0.011 |
| proof bytes a message | 30 | 429 | 941 | 1,327 |
| *floor* | 8 | 132 | 304 | 419 |
| p99 from send to receipt, ms | 276 | 295 | 367 | 686 |
| *floor* | 248 | 248 | 248 | 248 |

The floors are calculated, for this protocol and four rounds a second. They assume:

| | |
| --- | --- |
| time | 24 µs for a signature, 17 in a certificate's batch, 20 to sign, 7 for a frame, 0.4 to hash a row, 1.8 to extend a lane and 5 for a delivery's proofs. A message takes its two ledgers 17 µs, and a relayer 2 |
| bytes | 200 for a message, 300 for its transaction, 60 for its event, 440 for a signed head and 66 for a signature. A lane that moves adds 80 to the headers, 38 for a validator, and its checkpoint, two paths and a range proof to a delivery |
| replicas | Two blocks a round, one quorum verified, and one header sent to each of 43 readers. Memory is 64 bytes an account, 1.5 kB a lane and a second of messages. Disk is each transaction and delivery once, for the run's 17 s |
| validators | Each header verified once, and one vote. 600 bytes of memory and 90 of disk for each lane |
| relayers | Each header and one quorum verified, and every message uploaded once by each. Memory is 200 bytes a lane and a second of messages |

These sizes are rounded, so one floor slightly exceeds its figure. Bytes are within three times their floors, except that relayers receive whole headers. Processor time is 3 to 18 times its floor: a frame between two processes costs far more than 7 µs once it wakes a thread at each end.
Memory is mostly each process's own 20 to 40 MB, and disk is mostly logs that are allocated ahead. The figure for proofs counts each certificate written out, and its floor does not.

No role's total grows much faster than the number of ledgers. From 64 to 128, the validators' time (2.2 times) and the relayers' input and memory (2.3 and 2.5 times) more than double, as every header has a row for each ledger.

## The scenarios

| | result | limit |
| --- | --- | --- |
| `changes.toml`: p99 from send to receipt, ms | 669, 659, 811 | 2,000 |
| the longest from final to applied, ms | 1,574, 1,707, 1,558 | 3,000 |
| each of the six changes, s | 3.7 to 4.4 | 10 |
| `wide-quiet.toml`: cores | 4.0 | 5 |
| memory, GB | 10.6 | 12 |
| `lanes`, `health`, `positions` among 128 ledgers, s | 0.64, 0.75, 0.59 | 2 |

**Idle memory grows for some minutes, and then stops.** `wide-quiet.toml` went from 9.4 GB after 20 s to 10.4 after 100. A later run had 48 ledgers, 4 validators, a relayer and 24 messages a second, on a busy machine:

| MB after | 1 s | 59 s | 117 s | 178 s | 236 s | 294 s | 352 s | 410 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| replicas | 1,981 | 2,108 | 2,173 | 2,227 | 2,300 | 2,311 | 2,309 | 2,314 |
| validators | 129 | 166 | 174 | 175 | 178 | 178 | 177 | 177 |
| the relayer | 40 | 93 | 130 | 153 | 167 | 174 | 179 | 182 |

By reading, what fills is bounded. A relayer keeps each source's last 64 or more headers, which among 128 ledgers is about 0.3 GB, and a validator its last 512 votes, or 10 MB.
A replica keeps 4,096 certificates in each of two caches, and up to 2 MB of each lane. We changed none of these, took no heap profile, and did not play 128 ledgers for that long.

On 14 cores' worth of a busy machine, shortened copies of `changes.toml` missed in all three runs, with a p99 of 3.2 to 4.9 s. They lacked some of the changes in [wide-overload.md](../decisions/wide-overload.md).

## Overload

Sixty-four ledgers and their load were confined to 8 cores.

| offered for 20 s | applied, a second | caught up after, s | p99, s |
| --- | --- | --- | --- |
| 20,000 | 19,718 | 4.1 | 8.9 |
| 60,000 (`wide-overload.toml`) | 29,489 | 17.4 | 22.8 |

So more load does not lower the rate. We did not search for the highest rate that 8 cores sustain.
