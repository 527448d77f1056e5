# Storage

**The problem.** A message waits for four syncs: a block and a commit on the source, and the same on
the destination. 24 replicas share one disk and a few gigabytes, a lane may queue 12 million
messages, and any file may be torn, damaged or replaced by an old copy.

All figures are from one shared 32-core machine (ext4 without a journal, on a virtual disk), in short
runs while others were compiling. They are good for choosing, not for quoting.
The code is in `experiments/storage`: `writes` for the first table, `store` for the others.

## How to make a write durable

| | 24 writers, 1 KB, 100/s: p50 / p99 | 24 writers, 12 KB, 150/s: p50 / p99, two runs | 4 writers, 16 MB: p99, bytes written |
| --- | --- | --- | --- |
| append | 0.51 / 1.1 ms | 0.82 / 1.8 and 0.86 / 3.0 ms | 93 ms, x1.0 |
| append, with 512 KB of zeros written ahead | 0.46 / 1.2 | 0.46 / 8.6 and 0.53 / 8.7 | not run |
| overwrite a recycled file | 0.42 / 0.7 | 0.47 / 2.6 and 0.45 / 2.1 | 66 ms, x1.0 |
| fjall 2, values apart from keys | 0.50 / 1.1 | 0.65 / 2.3 and 0.59 / 3.1 | 194 ms, x1.9 |
| redb 2 | 0.78 / 1.7 | 1.16 / 4.9 and 0.81 / 2.9 | 104 ms, x1.1 |

- We expected zeros ahead to win, and it had the worst tail. The kernel counted 16 to 71 times the
  payload as written. Probably each small write dirties a whole large folio; we did not confirm it.
- Recycling saves 0.4 ms at the median and nothing reliable at the tail for 12 KB. It starts only
  once the retention has passed, and leaves old frames behind the new. Not worth it, yet.
  On a file system with a journal the gap is probably wider: measure again there.
- **fjall is as fast as a plain append for small writes**, and redb is close. The runs were too
  short for much compaction, which flatters fjall. Speed on the live path is no reason to write our own.

We chose plain appends for other reasons. A backlog's blocks are written once, where fjall wrote
them twice. Retention is the removal of a file. Above all, the simulation must crash the real
storage code at any step from a seed, and fjall has threads and files of its own. redb takes a custom
backend and would have served there, but has one writer to a database and wrote 3 to 26 times the
payload of small blocks. The price is about 3,500 lines of our own, the transfer included.

## The shape (reasoned, not measured against others)

- **Blocks and commits are separate logs**, so a commit never waits for a large block's lock.
- **The outbox is in pages of 64 messages.** Only full pages are written, with the tree nodes above
  them; a proof rehashes three pages at most. The unfinished page is saved with the snapshot, and a
  start cuts each lane back to it. So the outbox has no recovery scan and no sync on the live path.
- **Messages have no index.** Headers count them, so a search over heights finds one. That assumed
  counts only grow, which is wrong: a recovery can move a cursor back. We noticed on reading the
  light client, and heights at which a committee changed are now indexed and checked.
- **Torn or corrupt?** Each frame records how much of its file had been synced before it. A bad frame
  that a later one vouches for is corruption, and any other is a torn tail.
- **A restore builds a new generation of files** and renames one small file to install it.
- **Notices are derived, not fetched.** No header commits to them, so a peer could lie about them.
  To derive them from a block alone, a reply counts as a notice for contracts too.

## Snapshots got in the way

24 stores, 100 blocks a second each, all saving 20 MB at the same moment. Alternate runs of 16 s,
at a load average of 50 to 100:

| | `keep_block` p50 / p99 | `commit` p50 / p99 |
| --- | --- | --- |
| a sync for each MiB (commit 76bea49) | 0.84 / 9.8 and 0.77 / 8.9 ms | 0.96 / 8.9 and 0.80 / 6.8 ms |
| a sync for each 256 KiB, then a pause (commit d40cab4) | 0.75 / 5.7 and 0.84 / 7.9 | 0.76 / 4.4 and 0.93 / 6.2 |

The second is kept. It was ahead at p99 in both pairs, but by less than we hoped and not beyond the
noise; p99.9 stayed near 16 ms, and the wait for a core may be most of that. Repeat it on a quiet machine.

## What it costs

At commit 76bea49, at a load average of 20 to 100, reading from the page cache:

| | |
| --- | --- |
| peak memory: 24 live stores / one with 12 million messages queued | 160 MB / 22 MB |
| opening that one (10,000 heights, 2 million transactions) | 93 ms |
| a live excerpt of 33 / an old one of 1 | 3 µs / 78 µs |
| excerpts of 5,000 messages of 200 bytes | 6.4 million messages a second |
| `keep_block` of 16 MB, p50 / a commit meanwhile, p50 and p99 | 67 ms / 2.6 and 12 ms |
| finding an old message's height / an unknown transaction id | 0.46 / 0.59 ms |

A commit shares no lock with a large block, but it does queue behind it in the disk. [backlog.md](backlog.md) has how large blocks have been written since.

## How the tests were tested

They passed at the first attempt, which proves little, so we planted eight bugs: four skipped syncs,
a manifest believed on one peer's word, unproved bodies in fetched blocks, no check on a peer that
doles out single messages, and corruption taken for a torn tail. The last two went unnoticed.
Each now has a test that fails with it.

## Limits

- Damage to a log's very last write looks like a crash during it, and that write is cut. The same
  goes for a log that was shortened. The replica is then as after an old copy, and must be as careful.
- Damage in an old file is found when it is read: nothing scrubs. Any damage means a whole restore.
- A lookup of an unknown transaction searches every segment's index, some 25 µs for each 8 MiB of
  history. That is fine for a retention of minutes or hours. Days would need merged indexes.
- A restore fetches all unacknowledged messages again, even those that the old disk held, and does
  not fetch acknowledged ones. Their receipts and notices come back, their Merkle proofs do not.
- Nothing is pruned past the older snapshot, so an idle ledger keeps its last history for good.

## Bounded on a running network

Two ledgers at 10,000 messages a second for 200 s, with a retention of 10 s: after the first 40 s a replica's folder stayed between
127 and 177 MB, and its memory between 101 and 122 MB. `status` and `proof` both said of an early message that it was pruned.
