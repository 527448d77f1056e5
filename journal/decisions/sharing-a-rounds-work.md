# Sharing a round's hashes, signatures and paths

**We built three ways to do a round's cryptography once, and took none.** Side by side, none saved its role more than about 1% on average. A validator or relayer mostly pays for frames, wake-ups and allocation.

## The problem

A profile of `2fe935e7` put 15% of a validator down to hashing every row of every header, and a quarter of a sharded relayer to expanding each validator's batch into votes. Both grow faster than the number of ledgers.

## The options

The patches are in [experiments/width](../../experiments/width), and apply in order to `9c925cd8`. None changes a signed byte or drops a check.

| patch | what it does |
| --- | --- |
| `1-changed-rows.patch` | Each stream keeps its last header's rows and both trees, and reuses a hash whose input is equal. |
| `2-signature-batch.patch` | A validator's stream hashes its header and yields once. The first to resume verifies all that have gathered in one batch, into the cache of valid signatures. |
| `3-shared-paths.patch` | Equal batches of votes share one set of Merkle paths. Each vote is still buffered and compared with its signer's others, which is how conflicts are found. |

## The measurement

One binary had a switch for each change, and the nodes of one network took the combinations in turn, so that all met the same busy machine. It was a development build on four cores with AVX-512.
`wide-small.toml` has 32 ledgers, 28 validators, four relayers and 1,000 messages a second. The third run had 64 ledgers, 16 validators and 500 a second, and was overloaded, at a p99 of 4.5 s. Every audit was clean.

| ms of processor time a second | 32 ledgers | again | 64 ledgers |
| --- | --- | --- | --- |
| A validator, with neither change | 20.2 | 23.0 | 37.8 |
| with changed rows alone | 21.1 | 24.1 | 37.5 |
| with the batch of signatures alone | 20.2 | 22.8 | 37.1 |
| with both | 20.7 | 23.7 | 37.7 |
| A relayer, with neither change | 129.7 | 145.6 | 155.5 |
| with changed rows alone | 131.9 | 148.2 | 155.6 |
| with shared paths alone | 128.6 | 140.4 | 154.2 |
| with both | 126.7 | 150.0 | 154.3 |

A validator's figure is the mean of seven or four processes, and a relayer's is of one.

- **Changed rows lose up to 5% of a validator among 32 ledgers, and break even among 64.** In `perf`, SHA-256 was only 4.6% of a validator, since this processor hashes sixteen rows at once. Comparing rows and copying nodes cost as much as that saved.
- **The batch gains about 1%.** Curve arithmetic fell from 10.4% of a validator to 6.2%. We think that the cache's inserts and the second poll took most of that back.
- **Shared paths gain about 1%, which is within the noise.** SHA-256 was 2.2% of a relayer. No function of the aggregator had 1%, and the largest were the kernel's wake-ups, allocation and searches in B-trees.

A development build optimises our own crates less than the libraries, so it favours hashing over comparing. We played no release build, and no processor without AVX-512. The first two patches deserve that run among 128 ledgers, where few rows change.

## What we did not build

**Counting whole batches, in place of votes.** It would save the B-trees too, which are 7 to 8% of a relayer with all their other uses. But suspects, quotas and conflicts are all kept by vote, and would have to be written again.
**Paths only for a shard.** A shard is of destinations, and [each of those hears from nearly every source](sharded-relayers.md).

## What failed

- The first comparison showed the patches to be 3 to 9% slower in both roles. Its two binaries differed in incremental compilation too, so we put the switches into one.
- One run shared its cores with a heavy test, and had a p99 of 8.6 s. There a validator took 18.3 to 18.8 ms with the changes and 18.6 without, and a relayer 90 to 96 against 90. Another beside that test did not start.
- The patches compile, pass Clippy, and played these networks. Their own unit tests, and the simulation, were never run.
