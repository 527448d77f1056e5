# Where a round's time goes

## The problem

With checkpoints every 40 ms the main job had a p99 of about 90 ms, so 50 ms went to two blocks and a certificate. We did not know to which parts.
We logged the time of each step in every process ([the patch and its scripts](../../experiments/pace/timeline)).

All figures are from `main-job.toml`, shortened to 12 s, in release builds on an idle 32-core AMD EPYC without AVX-512.

## One round

These are the medians of one run with checkpoints every 32 ms, after the changes below.

| ms after the tick | | this step |
| --- | --- | --- |
| 1.4 | The source's leader proposes | 1.4 |
| 3.8 | Three replicas have synced the block | 2.4 |
| 5.9 | They have synced their votes, and decided | 2.1 |
| 7.9 | They have executed the block and synced its effects | 2.0 |
| 9.2 | Two have the finality proof, and have sent it to their validators | 1.3 |
| 13.2 | The 27th validator has checked it | 4.0 |
| 16.0 | The 27th has synced its log and voted | 2.8 |
| 17.5 | The relayer has checked the certificates, and sends its bundles | 1.5 |
| 20.8 | The destination's leader has checked the bundle, and proposes | 3.3 |
| 26.8 | Its replicas have decided | 6.0 |
| 30.1 | Two have the finality proof | 3.3 |
| 32 | The sender has checked its receipt | 2 |

No step dominates. Seven syncs follow one another, and take 1.3 to 2 ms each, because 24 or 40 processes sync on one disk at the same instant.
The slowest step is bound by the processors: 480 frames are written and read, and 240 finality proofs are checked, within 4 ms.

## What we changed

**A quarter to a half of all bundles were partial.** The relayer's collector made a round's six certificates one after another, and the courier woke on another thread at the first.
The leader proposed what it had, and the rest waited for a second block. Both now run in one task, so the courier sees a whole round.
Bundles with all five lanes went from 74% to 95%, and the p90 of "two have the finality proof" from 13.0 to 11.5 ms after the proposal.

**Deliveries no longer wait for a near tick.** That rule saved a block when the tick was within 8 ms, which happens in exactly the rounds that are already slow. It is deleted.

**Ed25519 uses AVX-512 where there is one**, outside the transactions too. In three alternating runs on one core, a single check fell from 42 to 24 µs, and one of a batch of 27 from 20 to 17 (medians).
This machine has no AVX-512, so the table below does not include it.

Each cell is the p99 from send to receipt in three alternating runs, and the median of the cores. The host was busy in the first run of each side and the third of the second.

| interval | wait for a near tick | partial bundles | whole bundles | cores |
| --- | --- | --- | --- | --- |
| 40 | 8 | 92, 83, 82 | 83, 82, 125 | 16.7 |
| 32 | 8 | 96, 81, 83 | 87, 81, 83 | 18.4 |
| 32 | 2 | 113, 76, 84 | 76, 77, 75 | 19.0 |
| 26 | 8 | 115, 106, 110 | 129, 106, 113 | 23.3 |

The gain from whole bundles is within the noise of these runs, except perhaps in the third row.

**The client gathered transactions for 7 ms**, all of which adds to the p99. On a machine with AVX-512, in single runs, 2.5 ms gave a p99 of 67 ms in 14.5 cores, against 71 in 13.8.
It now gathers for a twelfth of the interval. With the short delay, that machine had 58 ms in 17.9 cores at an interval of 30, and 69 ms in 21.5 cores at 24, where its quiet seconds had 52.

The default stays at 40 ms. An interval of about 30 gains 6 to 9 ms for about three cores, and is close to the point at which these machines saturate. The slow days need that slack.

## Wrong guesses

- **Our timing builds misled us.** To build faster we had timed with 16 code generation units. The AVX-512 library was then not inlined, and a transaction's signature took 37 µs in place of 13.
  Earlier figures "without link-time optimisation" include that cost where the processor had AVX-512. Those crates now always compile as one unit.
- We first measured the AVX-512 backend as twice as fast. Those two runs had different loads beside them.
- We expected replicas to check a certificate's signatures several times over. Under load each check simply takes twice as long as on an idle core.
- Writing the logs into zeroed space saved a quarter of a sync's median in one trial, and had a worse tail in another, [as before](../decisions/storage.md). We left it.

## Why the target is missed

The p99 is the interval, 32 ms for the round, the client's batching, and the round's own spread. A p99 of 50 ms needs an interval of about 15 ms.
A round costs about 300 ms of processor time, so that interval would take 20 cores for the rounds alone. The skeleton's round costs 60 ms.

The difference has no single cause. One profile of 13.7 cores, with AVX-512 and an interval of 32 ms on a busy machine:

| | cores |
| --- | --- |
| replicas: serving validators and relayers (gRPC, TLS, system calls) | 1.7 |
| replicas: transactions' signatures | 1.1 |
| replicas: certificates | 1.0 |
| replicas: the consensus engine, with its signatures and its log | 1.0 |
| replicas: sockets between peers | 0.7 |
| replicas: execution, the store and sealing | 1.6 |
| replicas: the rest, mostly waking threads and allocating | 1.9 |
| honest validators | 2.2 |
| the honest relayer | 0.4 |
| the attackers | 1.8 |

We estimate, without having built it, that plain framed TLS in place of gRPC on the hot streams would save a tenth. It would end the rule that anybody can write a relayer with a stock gRPC library.

## Lines and constants

The path was meant to shrink, and it grew. Without tests, the replica, client, relayer and committee had 16,231 lines at `aace26a`, and have 22,997 at `7ba41b9`. That includes this round's work on captured ledgers and hostile users.
They had 211 constants and have 206, but only because 82 timers became fields of a `timing.rs` in each role. The client's timers and most limits on sizes are still constants beside their code.
