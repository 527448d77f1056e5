# Where the time goes

**The main job takes 83 ms at the 99th percentile, and this hardware could do it in about 10.** It mostly waits for the next checkpoint. The interval is 40 ms only because a round costs 350 ms of processor time.
So the next work is a cheaper round, above all on the replicas, and then a shorter interval.

## Method

`experiments/time-table/table.py target/release/tidewater-harness testing/scenarios/main-job.toml` plays six ledgers of four replicas and 40 validators at 20,000 messages a second, while 13 validators and five relayers attack.
Each node is a process on one virtual machine, an AMD EPYC of 32 cores without AVX-512, whose idle disk syncs a page in 0.28 ms. Processor time is from `perf` at 49 Hz, split by the kernel's stack. The other shares are from the threads' states, three times a second.
The two commits alternated, three times each, and every audit was clean. The table is the quietest run of `2fe935e7`.

## The table

| a message, in ms | typical | slowest 1% | slowest | the limit |
| --- | --- | --- | --- | --- |
| from its send until it is final on its source | 18.8 | 35.0 | 67 | |
| from then until its destination has applied it | 39.2 | 52.6 | 108 | |
| from then until its sender has the receipt | 2.3 | 5.2 | 22 | |
| **from send to receipt** | **57.8** | **83.1** | **137** | **about 10** |

| a block, in ms after its first decision | typical | slowest 1% |
| --- | --- | --- |
| half of its replicas have stored it | 3.0 | 5.7 |
| three of four have, which is the quorum | 3.3 | 6.7 |
| the last has | 4.0 | 9.1 |

| in cores | computing | sending | disk | sleeping and waking | other kernel | ready, with no core | a process is busy | on disk | asleep |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 24 replicas | 9.62 | 1.01 | 0.73 | 0.92 | 0.70 | 11.64 | 65% | 6% | 28% |
| 27 honest validators | 1.32 | 0.10 | 0.08 | 0.09 | 0.08 | 2.33 | 13% | 1% | 86% |
| the honest relayer | 0.30 | 0.05 | 0 | 0.04 | 0.02 | 0.43 | 51% | 0 | 49% |
| 18 attackers | 1.56 | 0.31 | 0.03 | 0.07 | 0.10 | 1.61 | 18% | 0 | 82% |
| the load | 1.11 | 0.17 | 0.01 | 0.09 | 0.06 | 1.06 | | | |

A process is busy if one of its threads runs or is ready to. Asleep, a replica waits for its peers or the next checkpoint, and a validator for the next headers.

**How we counted the limit.** It is arithmetic, and not a run. A round has seven syncs in series, which are 2.0 ms. Its signatures in series, with two checks of 27 votes, are about 2 ms, and a dozen hops over loopback 0.5.
Our skeleton of the data path costs 60 ms of processor time a round and 33 µs a message. Beside the attackers and the load, half of the remaining 28 cores would carry a round every 4.4 ms. One interval and one round are 9 ms.
The skeleton itself has reached 17 ms, with a round every 10.

## Why the last were last

- **Not a slow node.** Each replica was the last of its four in 22 to 28% of its blocks, and only 0.7 ms behind the quorum.
- **They had just missed a checkpoint.** The p99 of a typical second is 80 ms, so the slowest 1% is no accident of a few seconds. It is one interval and one round.
- **Everybody wants a core at once.** The machine is 60% busy, yet threads waited for a core almost as long as they ran: 17 cores' worth, against 19. All ledgers tick together.
- **The slowest of all met a fault.** The worst measured seconds, at 107 and 118 ms, were those in which the attack began.
- **A busy host doubles the tail.** The two other runs of `2fe935e7` had a p99 of 132 and 167 ms. Their virtual cores had waited 37 and 66 s for the host, against 11.

## Between databases

`postgres.toml` offers the same rate to six databases. They were overloaded in every run, so the slowest 1% is a queue before the send. Its largest part is the databases' own backends: 17.8 cores of work, and 63 cores' worth of waiting for one.
Of that work 82% is computing, 2% sending, 4% the disk and 6% sleeping and waking.

| three runs each | `2fe935e7` | `651794f6` |
| --- | --- | --- |
| main job, p99 in ms | 132, 167, 83 | 89, 91, 85 |
| its cores | 18.1, 18.4, 17.4 | 17.7, 17.8, 17.5 |
| databases, thousands a second | 19.0, 19.2, 18.8 | 19.5, 18.6, 19.3 |
| their median, in ms | 361, 401, 377 | 394, 303, 280 |
| their p99, in s | 8.4, 19.6, 18.1 | 4.8, 10.1, 5.4 |
| their cores | 24.2, 24.0, 23.6 | 24.1, 23.7, 23.9 |

`651794f6` has the agent's journal, the gate and a checkpoint after every event. They cost nothing that these runs can show. We claim no gain from them, since the host was quieter in its runs.

## What failed

- Sampling each thread by itself found 0.15 of 3.7 cores on a busy machine. Sampling every core agrees with the kernel's own sums.
- In three of six runs the script lost the roles of processes that were ending, and so has no split by role. Their latencies are not affected. That is fixed.
- Not measured: the spread among validators, which [the timeline of a round](round-timeline.md) has from an earlier commit, and the network of 128 ledgers on many machines.
