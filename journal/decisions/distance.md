> **Partly superseded** by [rotating-leaders.md](rotating-leaders.md).

# Ledgers that span regions

## The problem

Across three regions, 80, 160 and 220 ms apart by round trip, send to receipt had a p99 of 565 ms while each ledger kept to one region.
With each ledger's replicas spread over all three it was 1,439 ms, against a goal of 1 s, and clients sent a fifth of their transactions again.

Nothing in the code knew where anything was. A client sent to the replica that its account's number picked, and everybody followed two
replicas picked at random. So a transaction could go east only to be passed back west, and with 13 validators down, the one that had drawn the two
farthest replicas held up every certificate. A client's patience followed the last transactions of each block, which are the quickest.

## Counting the crossings

Take the worst lane: a sender in the west, and two ledgers that each have two replicas in the east. No quorum of those is nearer than 80 ms one way.
This is arithmetic, with no loss and no work.

| step | crossings | ms |
| --- | --- | --- |
| to the leader, wherever it is | 1 | up to 110 |
| waiting for its turn, which begins when the last block is notarized | | up to 190 |
| propose, notarize, finalize, sign the header, until validators at both ends have the proof | 4 | 320 to 380 |
| the votes of both ends, to the relayer beside the next leader | 1 | 110 |
| waiting for that leader's turn | | up to 190 |
| the same four rounds, until the sender's replica has the receipt | 4 | 270 to 380 |

That is ten crossings: 810 to 980 ms, and up to 380 of waiting. A ledger in one region makes its eight rounds at home, and leaves three crossings.

## The options

On one machine (`experiments/distance`, shared with builds; one run each), the load is beside every replica and no packet is lost. On separate machines
([set A](../measurements/machines-with-rotating-leaders.md), 20 s at 20,000 a second, one run each) it is in the west, and the links lose 0.1%. Times are send to receipt, in ms.

| | one machine: p99 | separate: p50 | p99 | a typical second's p99 | sent again, of 560,000 |
| --- | --- | --- | --- | --- | --- |
| as it was | 1,099 | 929 | 1,940 | 1,370 | 36,500 |
| **the nearest replica, and patience that follows the round trip** | 1,076 | 807 | 1,276 | 1,200 | 13,700 |
| that, with a leader's timeout of 800 ms for 300 | | 830 | 1,522 | 1,210 | 11,300 |
| that, with the next leader proposing before its parent is notarized | | 828 | 3,088 | 1,270 | 23,200 |
| the nearest, with Cubic for BBR and no slow start after idling | | 777 | 1,343 | 1,150 | 9,600 |
| the same, proposing early | | 791 | 1,276 | 1,170 | 7,100 |
| the nearest, with each ledger's fourth replica in the west or the middle | | 764 | 1,717 | 1,100 | 5,100 |

The p99 of so short a run mostly says whether its start had worn off, so we read the typical second, by eye, from the second half.

Later runs of 40 s gave a p99 of 1,380 ms, and 1,111 ms with the fourth replica never in the east.

## The choice, and the wrong guesses

Whoever follows a ledger now measures its round trips (`client/src/distance.rs`), keeps one of its places for the nearest replica, and sends there.
Patience grows by twice the longest round trip that `f` liars cannot have made up. A replica that answered within 20 ms was not asked again, so in one
building this cost a few questions at the start and changed nothing. It saves about 170 ms in a typical second. **The goal is still missed, and by the count above no tuning will meet it in this placement.**

- We expected proposing early to halve both waits. It gained nothing, and it would let a lying leader spoil the next one's turn too.
- We blamed the first seconds, whose p99 is 2 to 7 s, on the leader's timeout, and then on the kernel's pacing. Neither cured them. Most of that time is between
  final and applied, while the relayers' connections are new. It wears off in 10 to 15 s.
  The cause, found later, is the kernel's first receive buffer of 128 KiB. At `63835f1`, with the first send and receive buffers at 4 MiB, a run of 14 s began with 1.3 s in place of 3.1, and had a p99 of 1,210 ms;
  with Cubic and no slow start after idling as well, 1.1 s and 1,122 ms. The receive buffer alone [does as much](../measurements/machines-with-rotating-leaders.md#three-regions) for the start. Our 60,000-byte packets may make it worse than it is elsewhere.
  We leave it to the operator: a process that sets its own buffer is held to `rmem_max`, often 208 KiB, and the kernel then stops growing it.

How long replicas wait for a leader [has changed since](failed-leaders.md).

## With stable leaders

These are single runs on a shared 32-core machine, built just after `e48ad19`, with clean audits.

| scenario | send to receipt p99 | a quiet second's | target |
| --- | --- | --- | --- |
| `three-continents.toml` | 307 | 293 to 305 | 290 |
| `spread-ledgers.toml` | 929 | 762 to 790 | 800 |

**One validator could add 140 ms to a lane.** A replica that had once answered within 20 ms was never measured again. A validator that measured just before the links became slow then followed two far replicas for good,
and all 27 are needed. We inferred that from the lanes' times: only one source was late, and only for the relayers far from the west. Near replicas are now asked every 3 s, and a follower goes by the last two answers.
A quiet second's p99 in `spread-ledgers.toml` had been 865. The whole run still misses, because of three seconds in which every ledger was slow to store its blocks. We did not find out why.

**In `three-continents.toml`**, the slowest lanes have a median of 283 ms: 220 of light, 20 of waiting for a tick, and 43 of work. At p99 the wait for a tick is 40.
By the code, 8 of the 43 are a validator's wait for the other sources' checkpoints, which always runs out, since they arrive at other times. The rest is the cost of any round.

**The leader's place needed no rule.** These ledgers begin under a leader in the region that has two replicas. One ledger moved to its middle replica in the first second, and stayed there.

## Not tried

- Signing the header along with the vote to finalize, which would save two crossings. Replicas would have to execute blocks that may never be final, and
  a signature would no longer show that the effects are on disk.
