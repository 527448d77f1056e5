# Draining a backlog: flow control and the executor

**Problem.** Twelve million queued messages took 35 to 40 s to enter a ledger of four replicas, against a promise of 10 s. The floor is 3.6 µs of processor time for each message, and we spent 16 to 37.
Relayers uploaded each byte up to five times. [Earlier work](backlog.md) has the history.

**Result.** Honest relayers now upload 1.00 to 1.11 bytes for each one delivered. **We did not reach ten seconds, nor twice the floor.** The best large run took 18.6 µs a message, on cores at about half speed.

## How it was measured

The machine had a load average of 60 to 330 on 32 cores. A fixed loop that takes 0.65 ms on a free core took 0.8 to 1.4 ms. **Times can differ by half between runs, so trust the bytes.**
All networks are single runs, without link-time optimisation, with four validators, and with their data in memory. Batches queued each backlog in 8 to 40 s. Times count from the destination's restart.
Processor time is that of sources, honest relayers and the destination. A saved backlog cannot be replayed any more, since every node recognises its data as a copy.

*Crowded* is six ledgers of four replicas and eight relayers on five cores. Three of the relayers replay, skip and nibble. *Small* is three ledgers and three honest relayers on those cores.

| build | crowded: messages | s | uploaded, GB | µs a message | small, 3.0 million: s | uploaded, GB | the executor's thread, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 2.65 million | 45.2 | 2.19 | 73 | 12.8 | 0.73 | 3.3 |
| no state lock on the network's thread, and each message hashed once | 2.54 million | 34.6 | 1.80 | 59 | 8.3 | 0.70 | 1.7 |
| with flow control | 2.98 million | 18.8 | 0.69 | 27 | 13.4 | 0.59 | 1.9 |
| with credits, reused instances and partial fetches | | | | | 13.0 | 0.61 | 1.4 |

Three million messages are 0.58 GB. Small shows no gain in time beyond the noise.

## Hash once

A proven delivery keeps its leaves, and its nodes from level 4 up. A refusal's root, a leader's cut for fuel and a replica's check of that cut each hashed a whole chunk before.
Leaves and nodes are hashed sixteen at a time by the consensus library's AVX-512 code, behind the feature `simd`. It needs inputs of one length. Sorting 512 messages left three quarters of the hashing time in the single path, and sorting a whole chunk leaves a third.
We did not time the wide hashing by itself. [Once we did](fewer-passes.md), it stayed only for nodes.

## Flow control

- **A lease follows the relayer that waits, and not the one that holds.** It is twice the waiting relayer's recent upload time, and at least the old 400 ms. A lease that followed all uploads would let a slow attacker lengthen its own.
- **Each listed relayer has one window over all lanes**, as in TCP Vegas. We rejected one window for all relayers on paper: an attacker could fill it, and no one size suits both a near and a far relayer.
- **All of a destination's claims go to one replica**, which is passed over only if it fails, or is silent for 600 ms.
- **Backpressure counts the bytes before a gap.** A full lane used to grant its first missing chunk for ever, until it evicted chunks.
- **Counts shrink for large messages**: a grant's, the gap that is read without a claim, and a retransmission's. All were in messages, so every relayer carried every large notice.

An attacker that has delivered one chunk can now hold about five, where it held 48 on the lane. Each further one costs it a prompt delivery. **What it can gain:** where every honest relayer needs over 200 ms, a withheld chunk waits twice their time, and not 400 ms.
It then loses its rank, and the retransmission timer bounds the wait as before.

We did not build replicas that pull ranges. That would remove duplicate uploads, and few are left.

## The executor

These are ns for each message in `benches/execute.rs`, in three runs. The rows without credits also lack the prefetch that the old code had, so they overstate that gain.

| | transfers | calls | one call in twenty |
| --- | --- | --- | --- |
| neither | 347 to 369 | 5,750 to 6,050 | 667 to 728 |
| credits, parsed by the worker that verifies | 87 to 141 | 4,140 to 5,890 | 447 to 506 |
| reused instances | 262 to 437 | 1,820 to 2,590 | 373 to 540 |
| both | 84 to 149 | 1,860 to 2,770 | 185 to 293 |

An instance is reused only if its memory is at most 256 KiB, and its code changes no global, table or segment. Most compiled contracts have a stack pointer, and gain nothing. A waiting message takes 36 bytes more.

**Calls do not run beside the credits.** A call's reply and a transfer's refund share a lane, so only the additions to balances could leave the thread, and those are a quarter of it.
The executor now takes less time than the thread that receives uploads, and a second thread would save no processor time.

## Compact blocks

A replica that lacks one delivery now fetches only that. **This showed no gain**: about one copy of the backlog still passed between the replicas of Small. We think that a replica which is blocks behind fetches them whole.

## Other backlogs

| backlog | before | after |
| --- | --- | --- |
| notices of 200 kB, as Small | 996 in 27.8 s, with 3.36 GB uploaded | 2,873 in 7.0 s, with 0.64 GB |
| Small across three continents, 80 to 220 ms apart | 30.8 s, and 0.80 GB | 14.5 s, and 0.65 GB |
| 2.4 million into one replica | | 6.6 s, 6.1 µs each, and 581 MB at the destination |
| 12.1 million into one replica | | 18.9 s, 4.8 µs each, and 716 MB |
| the same, with a crash of 2 s in the drain | | 28.4 s |
| 6 million, as Crowded on about 13 cores | | 9.7 s, and 18.6 µs each |
| 12 million there, with 5,000 a second on other lanes for 12 s | | 34.2 s, and 1.08 bytes uploaded for each |
| `backlog-under-faults.toml`, shortened, with 1,000 a second on other lanes | | 10.6 s against 5, and 1.00 bytes for each |

Costly calls of 2,200 million fuel took each replica 5.0 s of processor time. That is 2.3 ns a unit, which is the interpreter's own speed. Nothing here makes them faster.
Their test, with an outage of 40 s, missed its 10 s twice on five shared cores: in 27.7 s beside two other networks, and in 14.0 s beside compilers. It has no run on a quiet machine.

## What is left

In the run of six million the destination took half of the processor time, the sources 30% and the relayers 20%. No function has more than an eighth of any of them: the largest is copying, in TLS, HTTP/2 and gRPC.
Sources of four replicas took five times as much for each message as sources of one, so we take most of their share for rounds of consensus. The first block still comes 1.0 to 2.0 s after the restart, of which 0.9 s is a safety rule.
