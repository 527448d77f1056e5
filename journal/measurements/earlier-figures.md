> **Superseded** by [performance.md](../../docs/reference/performance.md).

# Figures of earlier versions

These were in [performance.md](../../docs/reference/performance.md) until newer ones replaced them. Times are in milliseconds, and every audit was clean.
[runs.txt](../../experiments/pace/runs.txt) lists each run of the first version.

Two virtual machines of 32 cores were used, each with nothing else running unless we say so. **A** is an AMD EPYC without AVX-512. **B** is a Xeon that has it, and
whose speed varies by a quarter with its host's other tenants. When a host takes cores away for long, every p99 here grows several times ([examples](../decisions/pace.md)).

## At `bb2cca7`

These are three alternating runs each of `aace26a` and `bb2cca7` on an idle 32-core AMD EPYC, both built without link-time optimisation. A cell is the median, and in brackets the worst.
[checkpoint-interval.md](../decisions/checkpoint-interval.md) has each run, the other intervals that were tried, and the time by stage. Two later fixes, to governors' orders and to the upload of backlogs, are not in these runs.

| | send to receipt p50 | **p99** | max | final to applied p99 | worst lane | cores | GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `main-job.toml`: the target | | 50 | | 30 | 40 | 14 | |
| `aace26a`, a checkpoint every 76 ms | 93 (97) | 137 (152) | 271 (332) | 67 (78) | 77 (85) | 15.5 (16.2) | 4.1 (4.2) |
| `bb2cca7`, every 40 ms | 60 (65) | **89 (99)** | 155 (227) | 55 (62) | 59 (66) | 17.2 (18.5) | 4.9 (5.0) |
| `economy.toml`: the target | | 130 | | | | 7 | |
| `aace26a`, every 76 ms | 88 (89) | 129 (129) | 146 (148) | 42 (42) | 43 (43) | 14.2 (14.7) | 3.4 (3.5) |
| `bb2cca7`, every 80 ms | 87 (90) | **132 (135)** | 151 (159) | 97 (97) | 99 (99) | 10.5 (11.3) | 3.9 (3.9) |

**The main job misses all four targets in the table. `economy.toml` misses its limit on cores, and missed its p99 in two runs of three.**
Proofs now take 100 bytes a message in the main job, against 15 at `aace26a`.

Three more files were played once each at `bb2cca7`:

| | send to receipt p50 | p99 | worst lane | cores | GB | its expectations |
| --- | --- | --- | --- | --- | --- | --- |
| `captured-ledger.toml` | 68 | 253 | 235 | 18.4 | 5.8 | held |
| `far-handover.toml` | | | | | 3.9 | held |
| `hostile-users.toml` | 188 | 938 | 622 | 23.1 | 14.2 | **missed**: the p99 and the worst lane must be at most 300. The attackers [have since become stronger](../decisions/hostile-users-at-full-rate.md) |

## Earlier versions

**No figure from here on was measured again on this version.** They date from before batch votes, stable leaders and bundles, when the interval was 76 ms unless stated.
"Now", the targets, and "held" or "missed" all refer to that time. Several targets have since been tightened.

## Against the baseline

Three alternating runs each of [the baseline](baseline.md) and of the code now, on A. A cell is the median, and in brackets the worst. The first round had a busy host.
"Now" is `0955a09`. Two small fixes came after it, to claims at a replica that is behind and to the gateway's statuses; `c63adb3` has both.

| | send to receipt p50 | **p99** | max | final to applied p99 | worst lane | recovery, s | cores | GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `main-job.toml`: the target | | 350 |  | 200 | 300 |  |  |  |
| baseline | 146 (272) | 337 (478) | 678 (870) | 217 (297) | 254 (365) |  | 23.9 (24.0) | 4.8 (4.9) |
| now | 90 (94) | **133 (139)** | 263 (323) | 54 (67) | 67 (72) |  | 14.3 (15.3) | 4.0 (4.1) |
| `three-continents.toml`: the target | | 550 |  | 400 |  |  |  |  |
| baseline | 283 (378) | 393 (560) | 544 (757) | 312 (429) | 370 (511) |  | 22.1 (22.3) | 3.6 (3.9) |
| now | 250 (255) | **358 (368)** | 390 (422) | 276 (289) | 282 (300) |  | 14.0 (15.8) | 3.6 (3.7) |
| `failures-at-peak.toml`: the target | | 1,200 |  | 600 |  | 2 |  |  |
| baseline | 130 (197) | 730 (797) | 1,339 (1,585) | 444 (467) | 591 (778) | 0.4 (0.5) | 21.3 (21.3) | 6.7 (6.7) |
| now | 94 (96) | **396 (465)** | 664 (850) | 250 (307) | 280 (325) | 0.0 (0.0) | 15.2 (15.3) | 7.2 (7.4) |
| `steady.toml`: the target | | 300 |  | 150 | 250 |  | 14 | 12 |
| baseline | 152 (291) | 258 (839) | 367 (1,147) | 148 (492) | 174 (545) |  | 24.2 (24.6) | 3.9 (4.2) |
| now | 87 (91) | **127 (131)** | 165 (167) | 41 (44) | 42 (45) |  | 13.6 (14.6) | 3.3 (3.4) |
| `headroom.toml`: the target | | 1,000 |  |  |  |  |  |  |
| baseline | 758 (2,732) | 5,644 (16,130) | 6,144 (16,663) | 953 (3,295) | 1,541 (3,787) |  | 25.0 (25.2) | 9.7 (11.3) |
| now | 447 (1,011) | **4,518 (6,623)** | 5,153 (7,160) | 585 (851) | 674 (1,032) |  | 22.7 (23.0) | 8.2 (8.8) |

At `f0381c8` the main job's p99 was 129 (130), and `steady.toml` took 13.9 (14.1) cores. We have since [given up two milliseconds for half a core](../decisions/pace.md#looking-for-the-next-millisecond); the rest of the difference we cannot place.

Four more files were compared in the same way on earlier code, the first two on A at `f0381c8` and the others on B at `115b08b`:

| | send to receipt p50 | **p99** | max | final to applied p99 | worst lane | recovery, s | cores | GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `outage-short.toml`: the target | |  |  | 1,000 |  | 3 |  |  |
| baseline | 186 (199) | 531 (551) | 688 (741) | 287 (291) | 382 (483) | 5.2 (6.2) | 25.1 (25.3) | 6.6 (7.2) |
| then | 88 (89) | **179 (212)** | 256 (287) | 85 (117) | 106 (132) | 2.0 (2.4) | 16.0 (16.5) | 5.2 (5.3) |
| `partition.toml`: the target | |  |  | 200 |  | 3 |  |  |
| baseline | 155 (157) | 284 (295) | 364 (373) | 172 (181) | 197 (207) | 0.8 (0.9) | 24.1 (24.2) | 5.2 (5.2) |
| then | 86 (86) | **125 (126)** | 141 (142) | 42 (43) | 44 (44) | 0.9 (1.0) | 14.4 (14.5) | 4.7 (4.8) |
| `laggard.toml`: the target | |  |  | 200 |  | 1.5 |  |  |
| baseline | 223 (225) | 301 (350) | 353 (425) | 188 (215) | 195 (244) | 0.4 (0.5) | 25.1 (25.3) | 4.4 (4.5) |
| then | 92 (99) | **133 (142)** | 186 (188) | 56 (59) | 68 (81) | 0.2 (0.2) | 16.3 (17.4) | 4.9 (4.9) |
| `rotation.toml`: the target | |  |  | 300 |  |  |  |  |
| baseline | 270 (270) | 3,207 (5,394) | 3,953 (6,595) | 1,788 (3,473) | 3,148 (5,489) |  | 26.5 (26.8) | 5.9 (6.1) |
| then | 93 (101) | **202 (259)** | 485 (651) | 106 (152) | 144 (186) |  | 17.4 (19.2) | 5.1 (5.1) |

Send to receipt is the fair comparison. Part of the fall from final to applied is only that a message now [waits before it is final](../decisions/checking-late.md), not after.
Proofs take 15 bytes a message at full load, certificates included, against the baseline's 21; in a backlog, about one.

### Twelve million messages

Every run of `outage.toml`, in the order played. The target is 20 s and 16 GB, with the other lanes under 1,000 ms. The goal is 10 s.

| | recovery, s | other lanes' final to applied p99 | cores | GB |
| --- | --- | --- | --- | --- |
| A, baseline, with a busy host | 46.6 | 364 | 25.7 | 10.0 |
| A, `d49dbc4` | 11.4 | 128 | 17.3 | 7.7 |
| A, baseline | 37.1 | 254 | 25.8 | 9.9 |
| A, `d49dbc4`, with a busy host | 14.6 | 259 | 19.7 | 8.8 |
| B, baseline | 44.3 | 279 | 27.9 | 9.4 |
| B, `0955a09` | 12.4 | 184 | 19.5 | 7.9 |
| B, `c63adb3` | 14.0 | 168 | 19.0 | 8.5 |

## Every file, once

On B, at `c63adb3`. `outage.toml` is above. `fork.toml` passed too, and named exactly its 30 liars.

| | send to receipt p50 | p99 | final to applied p99 | recovery, s | a second | cores | GB | its expectations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `main-job.toml` | 92 | 138 | 59 |  | 19,994 | 16.0 | 4.9 | held |
| `three-continents.toml` | 259 | 353 | 277 |  | 20,004 | 15.2 | 4.4 | held |
| `outage-short.toml` | 97 | 274 | 154 | 2.2 | 139,754 | 18.0 | 5.9 | held |
| `failures-at-peak.toml` | 96 | 199 | 103 | 0.1 | 19,976 | 16.6 | 7.9 | held |
| `laggard.toml` | 86 | 127 | 42 | 0.3 | 19,913 | 13.3 | 4.8 | held |
| `partition.toml` | 87 | 129 | 44 | 0.9 | 20,012 | 14.9 | 5.4 | held |
| `rotation.toml` | 93 | 189 | 94 |  | 20,024 | 16.1 | 5.2 | held |
| `steady.toml` | 88 | 131 | 45 |  | 20,030 | 15.3 | 4.2 | **missed** |
| `headroom.toml` | 197 | 361 | 246 |  | 99,983 | 22.8 | 8.1 | held |
| `promise.toml` | 99 | 145 | 61 |  | 19,978 | 14.8 | 4.0 | held, while the tests ran |
| `smoke.toml` | 67 | 109 | 37 |  | 498 | 3.4 | 0.4 | held, while the tests ran |

Traffic of other shapes, with nothing retuned:

| | send to receipt p50 | p99 | final to applied p99 | recovery, s | a second | cores | GB | its expectations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `trickle.toml` | 25 | 91 | 39 |  | 4 | 2.5 | 1.5 | held |
| `burst.toml` | 111 | 259 | 151 |  | 18,072 | 11.3 | 4.5 | held |
| `hot-account.toml` | 88 | 151 | 60 |  | 20,017 | 14.3 | 3.3 | held |
| `hot-lane.toml` | 87 | 132 | 50 |  | 20,060 | 7.4 | 2.3 | held |
| `large-payloads.toml` | 107 | 162 | 79 |  | 1,996 | 18.2 | 5.8 | held |
| `many-calls.toml` | 87 | 129 | 43 |  | 20,000 | 14.7 | 3.4 | held |
| `bulk-files.toml` | 131 | 221 | 115 |  | 195,480 | 16.8 | 5.9 | held |
| `query-storm.toml` | 102 | 151 | 77 |  | 19,990 | 17.3 | 4.1 | held |
| `overload.toml` | 4,895 | 15,385 | 873 |  | 185,118 | 24.7 | 11.5 | held |

Against single runs at `115b08b`, four p99s got better (`trickle`, `large-payloads`, `bulk-files`, `query-storm`) and four worse: `burst` from 174 ms, `hot-account` and `hot-lane` from 118, and `many-calls` from 122.
`outage-short.toml` had 166. Cutting half as often may explain the burst and the outage; we have not shown that.

Over a backlog of 1.2 million, on earlier code, eight honest relayers uploaded 1.1 to 1.35 times what one did, in 1.9 to 2.4 s against its 1.8 to 3.1 ([backlog.md](../decisions/backlog.md)).
The sample main job has no flooders. With four flooding validators and two flooding relayers, a short one had a p99 of 150 ms, in 22 cores.

## Latency against load

On B, at `c63adb3`, ten seconds at each rate, with 13 validators silent.

![p50 and p99 from send to receipt, against the rate offered](../../docs/reference/latency-against-load.svg)

| offered, thousands a second | 0.1 | 5 | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| carried | 0.099 | 5.04 | 19.9 | 40.1 | 59.8 | 80.3 | 101 | 120 | 139 | 153 |
| p50 | 77 | 80 | 89 | 93 | 103 | 116 | 175 | 210 | 274 | 471 |
| p99 | 125 | 123 | 129 | 186 | 153 | 201 | 320 | 424 | 499 | 1,565 |
| cores | 7.3 | 10.8 | 14.1 | 15.9 | 19.1 | 20.6 | 22.5 | 22.9 | 23.8 | 24.6 |

Until the cores run short, latency is mostly the beat's. Then ledgers [cut half as often](../decisions/pace.md#when-the-cores-run-out), which costs some latency and raises the ceiling. The cores set it.
On B, 140,000 a second stay within 1 s, where p99 was 2.4 s at `115b08b`; but between 40,000 and 100,000 this one series is 20 to 60 ms slower than that one.
Offered 300,000 (`overload.toml`) it carried 185,000, more than at any lower rate, and lost nothing. The surplus waited, and 8% were sent again.

## Where the time and the cores go

In the earlier version, a message waited for its source's next checkpoint: 38 ms on average, and 76 at worst. By arithmetic, some 6 ms more go to reaching the leader in time. Then, at the median of one short run on B at `6b0146d`:

| ms after the beat | |
| --- | --- |
| 7 | The source's replicas have decided the block |
| 13 | They have executed and stored it, and signed its header. The busiest ledger takes 17 |
| 21 | A validator has checked that, journalled and voted |
| 26 | A relayer has the 27th vote, and has checked the sum |
| 30 | The destination's leader has checked all five lanes' deliveries, and proposes |
| 37 | Its replicas have decided |
| 41 | They have executed, stored and signed |
| 43 | The sender has checked its receipt |

About 4.5 cores go to the traffic, and 0.7 to each checkpoint a second. One profile of 14.3 cores, at a beat of 80 ms:

| | BLS | Ed25519 | kernel | gRPC, TLS, tokio | allocating, copying | the rest | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24 replicas | 1.5 | 1.6 | 2.0 | 1.4 | 1.2 | 2.1 | 9.8 |
| 40 validators | 1.5 | 0.4 | 0.4 | 0.4 | 0.2 | 0.4 | 3.3 |
| 3 relayers | 0.4 | 0.0 | 0.2 | 0.3 | 0.1 | 0.2 | 1.2 |

So the beat trades latency for cores. At 48 ms the main job's p99 was 101 at best, in 20 cores; [76 was what fitted in 14](../decisions/pace.md). The default is [now 40](../decisions/checkpoint-interval.md).

The four trade-offs were each built both ways: [a leader or one round](../decisions/leader-or-one-round.md), [BLS or lists of Ed25519](../decisions/signatures.md),
[bodies inside consensus or beside it](../decisions/bodies-beside-consensus.md), and [fixed intervals or ones that follow the load](../decisions/pace.md).

## The misses

- **`headroom.toml` is met on B and missed on A**, which carried 89,000 to 100,000 a second in six runs, at a p99 of 1.1 to 10.6 s. A is short of cores. Without AVX-512 each of four replicas takes 18 µs for a signature
  where it would take 7, and the load itself takes 4.5 cores. In three of those runs about 160 threads were waiting for a core, though an eighth of the time showed as idle, and the queue was before the source.
  B, made to use the same library, met the file on 28 cores (704 ms) and missed it on 20. A few more cores, or the load on another machine, should close it.
- **An overloaded client no longer sends its transactions again.** [overload.md](overload.md) has the figures for overload and peak throughput, from a busy machine.
- **`steady.toml` is met on A when its host is quiet, and missed on B.** It took 13.6 cores twice on A and 14.6 with a busy host, and 14.8 to 15.5 in three runs on B. A longer beat would close that, at a millisecond of p99 for each 0.12 cores.
  Signatures in G1 would save 1.4 cores and lists of Ed25519 3.6, but we keep Ethereum's suite and small proofs.
- **Twelve million messages take 11 to 15 s on one machine**, within the target of 20 and short of the goal of 10. Each replica's executor and its one thread for uploads [get too little of a full machine](../decisions/backlog.md#what-is-left).
  With a machine for each replica they take 9 s.

## On separate machines

Virtual machines of 4 or 8 cores, with each ledger's replicas on different ones. [machines.md](machines-with-rotating-leaders.md) has the sizes, the faults and the worse runs. Times are from send to receipt.

| | goal | code | measured | |
| --- | --- | --- | --- | --- |
| [The main job on one site](machines-with-rotating-leaders.md) | p99 35 ms | `e366a71` | 64 ms | **missed** |
| [Three regions](machines-with-rotating-leaders.md#three-regions), 13 validators silent, each ledger in one region | p99 290 ms | `601a32e` | 313 ms | **missed** |
| The same, each ledger spread over all three | p99 900 ms | `601a32e` | 771 ms on links that lose nothing. With 0.1% loss, 1,414 ms under BBR, and a stall under Cubic | met without loss |
| [24 ledgers and 200 validators](machines-with-rotating-leaders.md), on 80 machines | p99 200 ms | about `e11c310` | 205 ms | **missed** |
| A million messages a second for a minute, on twelve ledgers with even lanes and 71 machines | p99 1 s | about `e11c310` | 557 ms | met |
| [A backlog of 12 million](machines-with-rotating-leaders.md#a-backlog-of-12-million), with three of eight relayers lying | 10 s | `34748fb` | 9.1 and 9.0 s. A replica that falls far behind has taken 29 to 64 s | met by a quorum |
