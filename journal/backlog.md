# Clearing a backlog

`outage-short.toml` took 7.0 s against 3, and [we blamed the disk](bodies-beside-consensus.md): 340 MB a second, as `dd` confirmed.
All runs here shared a 32-core machine with builds and tests. The code is in `experiments/throughput`.

## It was not the disk

Four writers, syncing 8 MiB of random bytes at a time:

| | MB a second | seconds in the kernel for each GB |
| --- | --- | --- |
| through the page cache, as before | 389, 635, 686, 780 | 2.7 to 3.9 |
| direct | 878 to 1,107 | 0.1 |
| direct, preallocated | 810, 841 | 0.1 |
| **through the cache, and then dropped from it** | 1,489, 1,790 | 0.55 |

`dd` had measured how fast the page cache can grow. This virtual machine hands free memory back to its host, and each page that
is used again seems to cost a fault there. A full segment of blocks is now dropped from the cache, so the next takes its pages.
That is one call, where direct I/O needs aligned frames, and it suits any machine: old blocks are seldom read, and the outbox is.
Whoever does read one now goes to the disk. We did not try compression, as memos are random bytes and the limit had moved.

## Two seconds before the first full block

A log of each step showed 1.2 s until the replicas voted, and another second while relayers reconnected, claimed and uploaded.

The wait is a safety rule (`join.rs`). Voting at once when all peers are waiting too would lose a case: a replica with an old disk
that starts half a second after the others is now greeted by them in time. So the rule stays, and the wait is put to use. A replica
takes deliveries before it votes, and grants chunks once it is level with its peers and the ledger has stood still for 200 ms.
It still shows nothing. The first block is now a full one.

Our first attempt changed nothing: it opened the door to deliveries, and the stream that carries them was still refused.

## Claims

Eight relayers uploaded 1.6 to 1.7 times what one did. Each overdue chunk was granted to all seven rivals at once, and a new rule
of ours made chunks overdue: it passed over a grant while a later chunk was being read, and grants can arrive out of order.
Now only an unanswered upload counts, and an overdue chunk goes to one relayer 100 ms before it goes to all. A hoarder
gains those 100 ms.

| 1.2 million messages, 195 MB | uploaded, MB | seconds from the restart |
| --- | --- | --- |
| one relayer | 199, 203 | 1.8, 2.9; eleven more runs took 1.9 to 3.1 |
| eight | 269, 236, 223 | 1.9, 2.0, 2.4 |

In the slowest runs a lone relayer's lane stood still for half a second, twice. We did not catch that with logging on.

In `bulk-files.toml` the busiest lane's median was 349 ms, and the others' about 80. It gains too much with each checkpoint to be streamed,
so it goes by claims; and a chunk that had been granted in part counted as claimed, so its rest waited out the hedge. A claim now has
an end. Final to applied went from a p99 of 451 ms to 208.

## Where it stands

`outage-short.toml` took 2.8 s, in one run. Twelve million messages, queued in 30 s instead of ten minutes, took 18.6 s and 8.5 GB, with
the other lanes at a p99 of 197 ms. No core was idle during that drain, which ran at 700,000 a second; with cores to spare it reached
1.1 million. A block of 12 MB then takes 30 to 80 ms to reach the disk, and the next view waits for that.
