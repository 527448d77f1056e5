> **Partly superseded** by [checkpoint-interval.md](checkpoint-interval.md) and [rotating-leaders.md](rotating-leaders.md).

# When to make a block, and when to cut a checkpoint

The stride and the rules of the beat were replaced: see [stable-leaders.md](stable-leaders.md).

## The problem

The baseline made a block every 50 ms, and each was a checkpoint. A message waited for the source's next block, and
then for the destination's. Shorter intervals are not free: one more checkpoint a second on six ledgers is 240
signatures, 240 journal entries, and 120 certificate checks on replicas.

A profile of `steady.toml` at 20 checkpoints and 40 blocks a second, in cores (a busy 32-core machine):

| | BLS | kernel | Ed25519 | gRPC, TLS, tokio | allocating, copying | the rest | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24 replicas | 4.1 | 3.2 | 2.0 | 1.7 | 1.4 | 2.7 | 15.0 |
| 40 validators | 1.9 | 1.0 | 0.5 | 0.7 | 0.3 | 0.6 | 4.9 |
| 3 relayers | 0.4 | 0.4 | 0.0 | 0.4 | 0.2 | 0.3 | 1.7 |

From two paces, about 6 cores go to the traffic itself, and 0.7 to each checkpoint a second.

## Following the load

Blocks and checkpoints are now separate things (`order/pace.rs`).

- A checkpoint is cut in the first block of each *beat* ([later](#when-the-cores-run-out), of every second one under strain), or in the next if a liar leads that one. On a quiet ledger a beat has passed already, so nothing waits:
  at five messages a second, send to receipt was 26 ms at the median and 72 ms at p99 (beat of 50 ms).
- A delivery gets a block at once. It waits up to a quarter of a beat only for other lanes that moved lately. Without
  that wait a ledger made 56 blocks a second instead of 39.
- All ledgers beat at the same instant, so a validator syncs and sends six votes together.

## The options

Twelve seconds at 20,000 a second, no attack (`experiments/pace/`). Every run is listed. The machine was shared with
builds and with other tenants, and the cost of the same work varied by 40% between runs, so only large differences
mean anything.

| beat | ledgers | send to receipt p99, ms | cores |
| --- | --- | --- | --- |
| 40 ms | together | 366, 278 | 24.6, 25.5 |
| 50 ms | together | 169, 252, 155, 231, 199 | 22.7, 22.8, 20.4, 25.9, 23.3 |
| 50 ms | staggered | 180, 221 | 23.7, 25.8 |
| 60 or 64 ms | together | 173, 177, 205 | 19.3, 17.9, 21.5 |
| 60 ms | staggered | 173 | 21.9 |
| **80 ms** | together | 172, 184, 188, 183, 310, 268 | 15.4, 14.8, 15.2, 19.5, 19.8, 20.3 |
| 80 ms | staggered | 181 | 20.0 |
| 80 ms | in two groups | 184 | 15.4 |

One run with a single thread for a replica's sockets, in place of two, saved two cores and had a p99 of 585 ms.

## The choice, and the wrong guesses

We began at 40 ms, expecting latency to fall with the beat. It does not on this machine: a lone message is relayed in
17 ms, a message under load in 50 to 90, and the difference is queueing for cores. What a shorter beat saves in waiting
it spends there. From 50 to 80 ms the p99 is the same within the noise, so we took the pace that leaves most slack.

We also expected staggering to win, by spreading each beat's burst of signatures. It did not: a destination then needs
a block for each source, 65 a second instead of 25, and that costs what the smoothing saves.

On an idle machine, three runs of `steady.toml` at 80 ms gave a p99 of 146 to 159 ms in 16.8 cores, where the baseline gave
221 to 264 ms in 24.4.

With cores to spare, or on separate machines, 50 ms should be up to 30 ms quicker at p99. We have not shown that.

## Again, after the blocks became cheap

With [one sync a view](one-sync-a-view.md) and [later checks](checking-late.md), a shorter beat does pay. Twelve seconds at 20,000 a second on a 32-core machine of
its own, at `6b0146d`, three runs each without and three with optimisation across crates. Its host often took the cores away, and then a p99 was anything
up to 1,059 ms, at any beat. Here are the best and the median of the six:

| beat | healthy: p99, ms | cores | under attack: p99, ms | cores |
| --- | --- | --- | --- | --- |
| 48 ms | 94, 199 | 19.3, 19.5 | 101, 162 | 18.2, 20.0 |
| 64 ms | 109, 111 | 15.0, 15.8 | 114, 123 | 15.6, 17.1 |
| 80 ms | 125, 132 | 13.0, 14.1 | 132, 221 | 14.4, 16.2 |

A second series at `f773de9`, on a host that was busy throughout, gave at best 109 ms in 18.2 cores at 56 ms, 118 in 15.7 at 64, and 119 in 14.2 at 72.

So a millisecond of beat is a millisecond of p99, and each checkpoint a second still costs about 0.68 cores, over 4.5 for the traffic. We tried 64 ms (`f7a7203`) for a quarter of an
hour. It cannot fit in 14 cores, and leaves too little for a flood or a busy host. **We took 76 ms**, about the shortest that fits. That gives up some 12 ms
of the main number against 64, and 25 to 30 against 48. Where each operator has machines of its own, 48 would be the better choice: it is one constant in `order/pace.rs`.

## Looking for the next millisecond

Eight seconds at 20,000 a second on a shared machine, one or two runs each. Its speed varied by a fifth, so cost is given as the replicas' cores for each of the validators',
which none of this touches. A tenth of that ratio is a third of a core.

| | ratio | send to receipt p50, p99 | |
| --- | --- | --- | --- |
| As it was | 2.85, 2.94, 2.97, 2.97 | 79 to 85, 118 to 126 | |
| A proposal names the transactions that peers passed on (`named-transactions.patch`) | 3.03, 2.97 | 80, 120 at best | no gain |
| A session uses two of a ledger's replicas, not four | 2.85, 2.85 | 81, 120 at best | too little to see |
| It uses one, with both named transactions and a third round of gossip | 2.62 | 80, 119 | one failure would hit all its traffic, and nothing would overtake a censor |
| **A session gathers transactions for 7 ms, not 3** | 2.84, 2.83 | 83 and 84, 124 and 126 | kept: 0.45 cores for 2 ms, where the beat asks nearly 4 |

The profile had promised 0.3 cores for named transactions; looking each up in the pool seems to cost what decoding it did. The patch would also have blinded
three attackers, which recognise a proposal only when it is whole.

**A head start for the busiest ledger** did nothing either. That ledger is sealed 8 ms after the others, and every destination waits for it. With its clock set 8 or 5 ms ahead, the main job's p50 was
95 and 94 ms against 100 and 95: its own messages, a third of all, take as long as before. A profile folded over the beat showed why so little moves. From 16 ms after the beat until the receipt, 13 to 26
of the 32 hardware threads are busy, on half as many real cores. The pipeline is waiting for cores, so only less work shortens it.

## When the cores run out

Checkpoints cost the same at any load, some 9 cores, and near the ceiling the traffic needs those. A replica now keeps a running mean of how long a block takes from final to stored.
Above 16 ms it cuts in every second beat when it leads (`Stride`). In a main job the mean stayed under 8 ms in all but 16 of 11,000 blocks, and none reached 12. At 100,000 a second without AVX-512 it was above 16 in four blocks of five,
checkpoints fell from 12 a second to 8, and p99 from 1,305 ms to 920 (one run each).

We chose that signal because it is local. Time until a block is sealed, or until its messages are acknowledged, also grows with distance, where a longer beat only adds waiting; and the
size of a block says nothing about the machine. Its price: a disk whose syncs take 15 ms gets the longer stride too.

## Not tried

- A beat that each ledger shortens while relaying is quick. It would take every core that it found.
- One signature for all six ledgers' checkpoints of a beat. By the profile it would save 2.6 cores, and so some 25 ms. But all 27 honest validators would have to agree on which six, one slow ledger would
  hold up the others until a second way took over, and certificates and evidence would change.
