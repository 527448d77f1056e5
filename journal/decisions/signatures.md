> **Superseded** by [votes.md](votes.md).

# One aggregate signature, or a list

[A later decision](votes.md) took lists for deliveries, and kept aggregates behind them.

## The problem

A certificate is one BLS signature and a bitmap. A [profile](pace.md) put BLS at 6.4 of 21.6 cores, the largest single
cost, and `steady.toml` misses its 14 cores. The usual alternative lists the quorum's Ed25519 signatures: far cheaper
to sign, but it grows with the committee. It names its signers just as well, so evidence loses nothing.

## The options

All three were built, from commit 69f99aa ([`experiments/signatures/`](../../experiments/signatures)).

- **BLS**, ours: keys in G1 and signatures in G2, Ethereum's suite.
- **Lists.** To be a fair opponent, a list holds exactly a quorum, is verified in one batch against keys that were
  decompressed once, and is never copied when decoded or cloned. The collector checks the batch, and single votes only
  after a failure. Forgers fill their lists to full length, so that a forgery costs a whole check, as it does with BLS.
- **Short BLS**: keys in G2 and signatures in G1, `blst`'s `min_sig`.

The figures are from an idle 32-core AMD EPYC, the three taking turns, three times.

### On one core

Microseconds, the median of the three. A quorum is 27 of 40, or 134 of 200.

| | BLS, 40 | lists, 40 | short BLS, 40 | BLS, 200 | lists, 200 | short BLS, 200 |
| --- | --- | --- | --- | --- | --- | --- |
| sign | 407 | **25** | 180 | 406 | **20** | 180 |
| collect all votes, and verify | 1,396 | **572** | 1,235 | 2,008 | 2,686 | **1,859** |
| the same when a third first send garbage | 36,648 | **2,486** | 32,286 | 171,253 | **11,735** | 151,589 |
| decode and verify a certificate | 1,292 | **499** | 1,156 | 1,372 | 2,194 | **1,315** |
| a vote's bytes | 605 | 477 | 509 | 605 | 477 | 509 |
| a certificate's bytes | 516 | 2,152 | 468 | 536 | 9,020 | 488 |

By interpolation, a list becomes dearer to verify than an aggregate at about 120 validators.

### The whole network

Ten measured seconds at 20,000 messages a second, among 200,000 accounts. Every run is listed, each had a new seed,
and every audit was clean. Times are in milliseconds. Cores include the attackers', 1.3 to 2.2.

| | | send to receipt p50 | send to receipt p99 | final to applied p99 | cores | proof bytes a message |
| --- | --- | --- | --- | --- | --- | --- |
| steady, 40 | BLS | 100, 98, 101 | 152, 153, 165 | 90, 89, 90 | 16.8, 16.6, 16.8 | 13.5, 13.6, 13.5 |
| | lists | **91, 91, 91** | 156, 156, 153 | 87, 88, 88 | **13.2, 12.9, 13.2** | 44.4, 44.3, 44.4 |
| | short BLS | 96, 95, 98 | 158, 143, 151 | 89, 88, 90 | 15.4, 15.2, 15.9 | **12.6, 12.6, 12.6** |
| main job, 40 | BLS | 106, 102, 105 | 231, 182, 265 | 159, 117, 190 | 18.1, 17.1, 18.0 | 13.6, 13.4, 13.5 |
| | lists | **92, 90, 92** | **155, 155, 160** | **88, 88, 89** | **14.1, 13.5, 13.5** | 44.6, 45.0, 44.9 |
| | short BLS | 99, 97, 99 | 185, 173, 184 | 118, 100, 116 | 16.2, 16.0, 16.6 | **12.6, 12.6, 12.6** |
| steady, 200 | BLS | 655, 558, 582 | 1,364, 1,589, 1,722 | 902, 1,127, 936 | 25.2, 25.1, 25.1 | 9.3, 10.0, 9.9 |
| | lists | 430, 422, 437 | 716, 687, 720 | 441, 441, 457 | 26.2, 26.3, 26.3 | 150, 153, 148 |
| | short BLS | **362, 371, 347** | 618, 702, 1,143 | 374, 504, 715 | 25.7, 25.4, 25.5 | 11.4, 11.2, 11.4 |

- At 40, lists save 1.8 cores in the replicas, 1.6 in the validators and 0.3 in the relayers. A healthy p99 does not move:
  the 80 ms beat ([since 76](pace.md#again-after-the-blocks-became-cheap)) sets it.
- The attack begins with the measured seconds, so its onset weighs more here than in the full `main-job.toml`, where
  BLS has a p99 of 173. The onset is the likely cause of the gap: it is when a collector checks votes singly.
- **200 validators overload one machine**, whatever the scheme. The ledgers cut 9.7 to 11.6 checkpoints a second where
  they should cut 12.5, which is also why BLS seems to need fewer bytes. Those latencies are queues for cores, most
  of all for signing, which validators on their own machines would not share. What would carry over is the replicas'
  cost: 9.8 cores with BLS, 10.5 with short BLS at more checkpoints, and 12.2 with lists.

Four earlier runs, on a shared machine under heavy load, only tried the builds. Their send to receipt p99: BLS at 200
(commit 93229a3), 905; lists at 200, 728; the main job with lists, 192, and with short BLS, 423.

## The choice, and what it costs

The design fixes that a certificate is an aggregate with a bitmap, and it stays one. **At 40 validators that is the
slower choice.** It costs 3.6 cores when healthy and 4.5 under attack, 9 to 13 ms at the median, and about 75 ms at p99 in
the ten seconds after an attack begins. With lists, the short `steady.toml` fits in the 14 cores that we miss.

It buys proofs that stay small. A message's body is about 170 bytes, so lists make deliveries a sixth larger at 40
validators and three quarters larger at 200. One message's own proof would grow from 1.3 KB to about 3 KB, and to
10 KB at 200, where [the bound](range-proofs.md) is 1.5 KB. And a destination pays the same however the committee grows.
For a committee that will stay near 40, and proofs that nobody keeps, we would choose lists.

Short BLS obeys the design, and beats ours on nearly every line: 1.4 to 1.8 cores less, and 48 bytes. It would not
reach 14 cores either. It leaves Ethereum's suite, whose third-party vectors test our code and whose libraries the
Python client and the checker call, and it changes every key and vector. We did not change, but it is the first thing to
reconsider before a network's keys exist.

## Wrong guesses

- We expected lists to lose at 200. They lose on bytes and in the replicas, but had half the p99 of our BLS: six
  sources' checkpoints take 15,000 signatures a second, which is six cores of BLS.
- Nor do cheap signatures make 200 validators cheap. With lists they still took 12 cores, of which signing is 0.3.
- The [collector's entry](collector.md) treats single checks after a failed aggregate as a cost paid once. At 200
  validators that once is 171 ms.

## Not tried

These were only reasoned about. Half-aggregation would halve a list's bytes and keep its cost, but the signatures
could no longer be taken out singly. Tables precomputed for each key might take a sixth off a list's verification.
Checking a block's five aggregates in one multi-pairing should give BLS back about one core ([since built](checking-late.md#certificates-later-and-together)).
Commit d12d59f has since given transactions a faster Ed25519 library, which lists could use too. No figure here includes it.
