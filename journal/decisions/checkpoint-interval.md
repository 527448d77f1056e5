# The checkpoint interval

## The problem

A message waits for its source's next checkpoint, so the interval between checkpoints is a large part of its latency. The interval was 76 ms, [the shortest that fitted in 14 cores](pace.md).
[Batch votes](votes.md), [stable leaders](stable-leaders.md) and [bundles](bundles.md) were built to make a checkpoint cheaper. We expected that an interval of about 25 ms would now be best. That guess was wrong.

All runs below were on an idle 32-core machine (a virtual AMD EPYC), at 20,000 messages a second, with release builds without link-time optimisation. Every audit was clean.
Times are in milliseconds, and a pair is the p50 and the p99.

## The first sweep

These are single runs at `fb9ad41`, with the measured phase shortened to 25 s.

| scenario | interval | send to receipt | send to final | final to applied | applied to receipt | cores | of which replicas |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `main-job.toml` | 12 | 268 / 732 | 25 / 87 | 230 / 681 | 7 / 43 | 24.6 | 16.4 |
| | 18 | 122 / 269 | 30 / 68 | 82 / 214 | 5 / 32 | 24.4 | 16.2 |
| | 26 | 90 / 164 | 34 / 69 | 52 / 106 | 3 / 19 | 23.3 | 16.4 |
| | 40 | 82 / **126** | 44 / 77 | 36 / 59 | 2 / 8 | 16.7 | 12.0 |
| | 56 | 110 / 157 | 56 / 94 | 55 / 71 | 2 / 8 | 13.6 | 9.9 |
| `economy.toml` | 80 | 130 / 207 | 67 / 118 | 73 / 95 | 2 / 15 | 9.7 | 7.2 |

At 26 ms and below, the network and the load together fill the machine, and a shorter interval only lengthens the queues.

## Transactions missed their checkpoint

From 40 ms up, the p99 was two intervals and 45 ms, where one interval was expected. At 80 ms it was far worse than the 129 of the earlier code.

The leader held a busy stream's transactions and checked their signatures in one batch, which began 5 to 8 ms before the tick. We suspected that the check often ended after the tick.
The transactions would then go into the next block, which delivers and cuts no checkpoint, and wait a whole further interval.
We did not trace this. We tested it by changing only when the check begins, and how long a batch may wait, in single runs of 20 s.

| scenario | interval | last check before the tick | longest wait for a batch | send to receipt | cores |
| --- | --- | --- | --- | --- | --- |
| `main-job.toml` | 33 | 6 | 8 | 61 / 112 | 19.0 |
| | 40 | 16 | no limit | 64 / 121, with a busy host | 18.0 |
| | 40 | 6 | 8 | 61 / **98** | 17.0 |
| | 40 | on arrival | none | 60 / **98** | 17.1 |
| | 52 | 22 | no limit | 69 / 107 | 15.0 |
| | 52 | 6 | 10 | 69 / 108 | 15.0 |
| `economy.toml` | 80 | 28 | no limit | 87 / 132 | 10.4 |
| | 80 | 8 | 12 | 86 / 129 | 10.2 |

An earlier check or smaller batches removed the second interval. Since `bb2cca7`, transactions are checked every 6 ms, the last time 3 ms before the tick.
Checking on arrival did as well in its one run, so the batching delay may be needless. That deserves a longer comparison. (The delay has [since been deleted](../measurements/overload.md#admission).)

## Why 40 ms

It had the lowest p99 in both sweeps, and its 17 cores leave slack on a machine of 32. It does not meet the main job's limit of 14 cores. Of the intervals tried, only 56 ms did, in the first sweep.
An interval of 52 ms saves two cores and costs about 10 ms. An operator who prefers that can set `checkpoint_ms`.

## Before and after

These are three alternating runs of the full scenarios, each with a new seed, in the order played. The first pair had a busier host.

| scenario | code | interval | send to receipt p50 | p99 | final to applied p99 | cores |
| --- | --- | --- | --- | --- | --- | --- |
| `main-job.toml` | `aace26a` | 76 | 97, 93, 91 | 152, 137, 133 | 78, 67, 49 | 16.2, 15.5, 14.5 |
| | `bb2cca7` | 40 | 65, 60, 60 | **99, 89, 89** | 62, 55, 54 | 18.5, 17.0, 17.2 |
| `economy.toml` | `aace26a` | 76 | 89, 88, 88 | 129, 129, 128 | 42, 42, 41 | 14.7, 14.2, 14.1 |
| | `bb2cca7` | 80 | 90, 84, 87 | 135, 127, 132 | 97, 93, 97 | **11.3, 9.9, 10.5** |

The main job's median p99 fell by 35%, and it takes 1.7 more cores. At about the old latency, the network takes 26% fewer cores.
**Both scenarios still miss their targets**, which are 50 ms in 14 cores and 130 ms in 7 cores.

In `economy.toml`, final to applied has more than doubled while send to receipt has hardly moved. A block that delivers now takes transactions too, so many messages become final earlier and then wait for the checkpoint.

## Where the rest goes

These are the medians of the three runs of the main job.

| stage | p50 at `aace26a` | p99 | p50 at `bb2cca7` | p99 |
| --- | --- | --- | --- | --- |
| send to final | 52 | 91 | 24 | 41 |
| final to applied | 39 | 67 | 31 | 55 |
| applied to receipt | 2 | 7 | 2 | 5 |

By arithmetic, the wait for a checkpoint is 20 ms of the median of 60, and about 40 of the p99 of 89. The rest is two blocks and a certificate, which we did not time separately on this code.
The worst second of each run had a p99 of 126 to 190 ms.

The replicas take 12.8 of the 17.2 cores, the honest validators 2.1, the honest relayer 0.4 and the attackers 2.1. A ledger makes about 55 blocks a second for its 25 checkpoints.
So a shorter interval needs cheaper blocks, or fewer. Proofs have grown from 15 bytes a message to 100, because certificates are now lists of signatures and there are more of them.
