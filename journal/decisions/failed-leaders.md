> **Superseded** by [rotating-leaders.md](rotating-leaders.md).

# How long to wait for a leader

## The problem

`failures-at-peak.toml` met its limits, but its p99 from send to receipt was 637 ms, where a healthy network has 125. Its timeline, and runs of 15 s
with one fault each, showed two bad seconds for each failed replica, and none for anything else:

- **When it fails.** The engine waits 300 ms for a leader, and skips one only after 1,050 ms of silence. So a dead replica cost three timeouts or so.
- **When it returns.** We had not expected this to cost as much. The engine takes any message for a sign of life, so it waits again for a replica that is still catching up.
  And if two replicas have voted to skip a view and two for its block, neither side is a quorum, and the view lasts 900 ms. We read both causes in the engine's source;
  the runs show delays of 320 to 350 and of 950 ms that fit them.
- Three stale validators and two dead relayers, with every other honest validator needed, cost next to nothing: p99 137 ms, and 195 in the worst second.

## Options

Only the last was built.

| | |
| --- | --- |
| Shorter timeouts | The engine fixes them at its start, and wants its skip to be longer than its longest timeout. An idle leader waits 200 ms, and a far or overloaded one longer. |
| Watch the connection | It tells of a killed process, but not of one that is paused, cut off or behind. |
| Ask a late leader whether it lives | More messages, and a replica that is behind answers too. |
| Skip a leader whose votes lag | It would save the first wait in most cases, but needs a measure of each peer's usual lag. |
| Go by how long views have taken, and by who votes | Needs no new message. |

## The choice

`engine/patience/` has three rules.

1. A leader gets half as long again as the longest of the last 32 views, or as a beat if that is longer, and never more than the 300 ms. A view that was given up counts too, so each wrong guess lengthens the next wait by half.
2. A leader that missed its turn gets no time at all, until it votes for a block. Only a replica that has caught up can do that.
3. A view that `f + 1` replicas have left is left at once. This makes a wrong guess cheap.

The first two hurry at most `f` replicas at a time. With one replica dead, the three others are all needed, and one wrong guess would stall a view.
We thought of counting an absent replica as having left, for the third rule. Then a liar could end every view before the absent one had a block to vote for.

Safety is untouched, as a replica may vote to skip a view at any time. The engine has no call for that, so `engine/alarm.rs` ends its voter's sleep early. That leans on
how the pinned version is built; if another were built otherwise, the engine's own timeouts would remain.

## Measured

Send to receipt, in ms, at 20,000 messages a second with ten validators silent. One run each, on a 32-core machine that other work shared. One replica of every ledger fails for 5 or 6 of the 12 s.

| | p99 before | after | worst second as it fails: before | after | as it returns: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| killed, and back with an empty disk | 803 | 178 | 655 | 269 | 1,008 | 193 |
| paused | 554 | 202 | 665 | 316 | 607 | 166 |
| cut off | 589 | 210 | 699 | 307 | 641 | 229 |

The whole file went from a p99 of 672 and a maximum of 987 to 240 and 420. The second run had a load average of 80, and its seconds without a fault had 130 to 230.

Does it give up on leaders that are only slow? These count the certificates of skipped views and of final blocks that all replicas sent, from start to stop. The machine was too busy for the latencies to say more than that nothing broke.

| | skipped, of final: before | after | p99 before | after |
| --- | --- | --- | --- | --- |
| no fault, 20,000 a second | not run | 72 of 8,835 | | 140 |
| `three-continents.toml`, shortened | 12 of 18,892 | 60 of 18,944 | 386 | 392 |
| 130,000 a second, which is too many | 56 of 5,556 | 24 of 6,832 | 3,080 | 1,434 |
| three ledgers overloaded on two shared cores | 48 of 2,512 | 0 of 2,812 | 11,944 | 12,730 |

So a healthy ledger skipped two or three views in a run. The first rule must guess wrong twice when traffic stops and views lengthen to 200 ms; we did not check that these were the ones.

## Ledgers that span 300 ms

We put 150 ms each way between one replica and its three peers in two ledgers, and between two and two in a third, at 3,000 messages a second. We expected no change.
But the old code stalled from the first second, and its last messages took 115 s. The new code had a p99 of 1.0 s. A round trip there is as long as the leader's timeout, so votes split, which we take the third rule to have cured.

## What is left

- When we then killed a near replica, so that the far one was needed for every vote, the p99 was 3.2 s. The timeouts never *grow* beyond 300 and 900 ms, and such a ledger would want them to.
- A payer can still meet the one wait twice, at the source and at the destination, when both ledgers fail at once.
- A client leaves a paused or cut-off replica only after its own wait of 200 ms or more. That should be why the slowest transactions took about 310 ms to be final there, and 163 after a kill.

Somebody who did not write this read it against the engine's source, and found no vote that it could make unsafe. They reasoned out two more costs:

- A liar that keeps each of its blocks from the same honest replica keeps that one behind, and so has its turns skipped. Two others must have the block, and they keep their turns.
- A replica that is too far away to vote before the others have finished may never lead again. It votes, and so leads, as soon as it is needed.
