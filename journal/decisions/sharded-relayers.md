# The cost of a sharded relayer

**The problem.** [On 40 machines](../measurements/target-on-many-machines.md) each of 16 relayers used 1.0 to 1.7 cores, although it served only 24 of 128 destinations.

**The floor.** Every destination hears from nearly every source. So a relayer needs each source's header and a quorum's votes in every round, whatever its shard.
At the target that is 128 headers of about 0.1 ms and 67 signatures, or 14 ms a round, which is 0.06 cores. Its own 19,000 messages a second add 0.04.

**The profile was flat.** No function of ours had 2%. A fifth was the kernel's, and most of the rest was wake-ups, HTTP/2, allocation and signatures. So we removed events.

## The changes

Twelve relayers of four builds ran side by side in one network, so that all met the same busy machine. It had 32 ledgers, 31 validators, 2,500 messages a second and a checkpoint every 500 ms.
Each row includes those above it. This is one run.

| change | cores of each of three relayers | its own gain |
| --- | --- | --- |
| Before | 0.199, 0.199, 0.196 | |
| One stream for each source. The aggregator had a second, so every header was verified twice | 0.174, 0.168, 0.170 | 14% |
| A vote wakes its source's task only for a quorum, a conflict or a timeout | 0.164, 0.164, 0.169 | 3% |
| Polls of validators and of handovers have a rate in all, validators are pinged as seldom as ledgers, a round stays in one bundle, and a table of votes takes one pass | 0.144, 0.145, 0.143 | 13% |

The last row's four changes were not measured apart. Before it, the first certificates of a wide round left after 2 ms, and the rest waited for the spacing of bundles, which is 60 ms among 128 ledgers.

Two more changes keep lateness from making work. Each has a unit test and no figure of its own.

- A relayer gave up a source's attached messages when its checkpoints were late, unless they had eight lanes. A shard seldom has that many. Lateness now counts only if messages are most of the bytes.
- A vote that was 250 ms ahead of its header caused three requests. Among many ledgers it now waits longer, unless the stream has shown another header at its height.

**What they cost.** Among 128 ledgers, a relayer notices a validator's silent link within 6 s and not 1.5 s. Among 100 validators, it asks each about a change every 2.5 s and not every second.
A source whose stream shows nothing new is asked for its handovers every 16 s. With six ledgers and 40 validators these times are unchanged.

## What we did not do

- **Only a shard's rows.** 24 rows with their paths take 7.6 kB and 192 hashes, where a whole header takes 17 kB and 512. That saves about 0.03 ms a header, and the monitor would lose the rows with which it refutes a certificate.
- **Shards of sources.** A relayer's cost would then follow its traffic, but each destination would get a bundle and a table of votes from all 16 relayers in each round.

So a relayer's cost still grows with the sources times the validators. It is smaller, and does not yet follow its own traffic.

## What failed

`wide-sharded.toml` missed with all but the last change, on a shared machine that gave it 13 cores: it applied 5,356 a second, at a p99 of 29 s, and caught up 12 s after the load. The audit was clean.
Its validators sent three times the bytes that their votes need, which led to the last change. Two runs of the old code, of 128 and of 32 ledgers, got so little processor time that they delivered almost nothing, and we ended them.
A quiet network of 128 ledgers on a part of six cores did not start in 120 s.
