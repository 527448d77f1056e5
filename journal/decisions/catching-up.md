# Catching up

Figures are from single runs of a shortened `pruning.toml` (85 to 90 s, three rounds of kills) on a 32-core machine that was shared with builds and tests,
so they show orders of magnitude. In the first run, the returning replicas needed up to 15.8 s, and the loss of a second replica twelve seconds after their start stopped two ledgers for 3 s.
After the changes below, on a quieter machine, they needed 1.9 s and no ledger stopped for more than 0.3 s.

## Blocks from all peers

A replica asked one peer for blocks, waited, checked them, and asked again. Each round trip was a pause, and a peer that answered just within the timeout set the pace.
It also asked for everything after its last *executed* block, although its executor might hold dozens more.

Now each peer has one request open, for a range sized by the last answer (`download.rs`). A peer with nothing new to serve repeats the request that everything waits for, so a silent peer
costs no timeout and needs no timer. A snapshot's chunks and lanes are fetched five at a time. Whether a snapshot is quicker is decided again with every answer: when it is more than 1,000 blocks or about 256 MB ahead.
Before, that was decided once, possibly before two peers had vouched for one.

This came first, and the 15.8 s were measured with it: on loopback, round trips were not what a replica waited for. Its gain between distant machines has not been measured.

## No signature is checked twice

A restart executes up to 20 s of its own blocks again, and then up to 20 s of its peers'. Both checked every transaction's signature, and six replicas that did so at once filled the machine.
But a final header commits to the block's entries, and a transaction has an effect exactly if it has an entry. So the entries now come with each block, and stand in for the checks. If they
are missing or false, the replica checks the signatures as before. It still verifies every certificate and proof itself, and still compares its own header with the final one.

We considered assuming that all signatures are good, and executing again if the header differs. That needs a copy of the books for each block, and one bad signature from a leader would trigger it.

The replay of 28 s of the busiest ledger now takes about a second, and its profile is flat.

## Executed, but not sealed

The 3 s stall remained. We first blamed the engine's repair requests, which wait 500 ms on a dead peer, and a small network did show one stall of 2.2 s from four of those in a row. That was another fault, and is [left](#what-is-left).

In the real one, the replica had executed everything, and was 300 blocks behind in *sealing*. It had kept all proposals since its start. Once the download reached them, one decision made them all final, without their finality
proofs. The peers had signed those headers seconds earlier, beyond the window in which signatures were kept, so it asked for each proof singly, hardly faster than the ledger made blocks. A replica that is behind in sealing does not vote.

Now a replica that is more than 32 blocks behind ignores decisions, and takes each block with its proof. That also bounds the proposals that it holds. Keeping more signatures alone would have failed whenever the sealer's queue was full.

## Damage that was found too late

One run of the whole `pruning.toml` had a clean audit, every node back within 1.7 s, and 4.9 GB of disk. It missed its p99, with 178 ms, and its maximum, with 3.6 s. The scrubber found a flipped bit in one replica
30 s after its restart, when a second replica of that ledger had been killed, so the ledger stood still for the repair. Outside those five seconds, three had a p99 above 150 ms.

The first pass after a start now reads 16 MiB a second in place of one. On a small network, with one seed, it found a damaged index in 4 s, and the slow pass found none in 24 s. `pruning.toml` has not been played since.

## A validator with a slow disk

With 13 validators out and nine needed ones taking 0.9 to 1.4 s for a sync (`slow-validator-disks.toml`), lanes stood still for 7 s at a time, and the slowest message took 8.4 s. Batch votes had not cured that. Each validator signed the
newest 8 of the 30 checkpoints that came during a sync, and three groups whose syncs end at different moments seldom have one of those in common.

A batch now holds the newest four, and the four others with the lowest digests. All validators prefer the same ones. The slowest message took 3.6 s, of which two syncs are 2.7.
Signing all 30 would have made the frames of votes four times as large, and still fail at some slower disk.

## `up`'s backoff

After full disks were freed, `up` waited 16 s before its next restart. It now always waits one second. A node that cannot start costs a start and a line of log each second, which is cheaper than the outage.

## What grows in a long run

Two ledgers and four validators carried 3,000 messages a second for 40 minutes, with a retention of 20 s and no faults.

| | after 4 minutes | after 11 | after 38 |
| --- | --- | --- | --- |
| replicas' memory, MB | 905 | 1,620 | 1,484 |
| validators' and relayer's | 134 | 154 | 163 |
| disk, the least and the most within two minutes, MB | 434, 848 | 431, 867 | 599, 992 |
| files | 266 | 358 | 762 |
| cores | 3.4 | 2.9 | 3.0 |
| the bench's own memory, MB | 240 | 490 | 1,350 |

The replicas' memory rose once, while other work starved the machine, and then stayed level. What keeps growing on disk is the [archive for consistency proofs](consistency-archive.md), by about 4.4 bytes a message on each replica,
until it is a week old. At full load we estimate 2 GB an hour for the whole network. So `hour.toml` sets `proof_retention_s` to five minutes. Snapshots also grow until every account has been used, to about 30 MB.

The bench keeps 185 bytes for each message, so an hour at full load needs about 14 GB, and its audit about two minutes. Its record had room for 67 million messages, and would have copied 4 GB in the 56th minute while the load waited.
**The hour itself has not been played.**

## What is left

- When a replica misses a certificate just as the leader dies, the engine asks a random peer for it, the dead one included, and waits 500 ms for each.
- History from before a snapshot is fetched at full speed, and pruning waits for it.
