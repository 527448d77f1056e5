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
Now only an unanswered upload counts ([later](#the-lone-relayers-stalls), one that is 200 ms old), and an overdue chunk goes to one relayer 100 ms before it goes to all. A hoarder
gains those 100 ms.

| 1.2 million messages, 195 MB | uploaded, MB | seconds from the restart |
| --- | --- | --- |
| one relayer | 199, 203 | 1.8, 2.9; eleven more runs took 1.9 to 3.1 |
| eight | 269, 236, 223 | 1.9, 2.0, 2.4 |

In the slowest runs a lone relayer's lane stood still for half a second, twice. [Below](#the-lone-relayers-stalls) is why.

In `bulk-files.toml` the busiest lane's median was 349 ms, and the others' about 80. It gains too much with each checkpoint to be streamed,
so it goes by claims; and a chunk that had been granted in part counted as claimed, so its rest waited out the hedge. A claim now has
an end. Final to applied went from a p99 of 451 ms to 208.

## The first twelve million

`outage-short.toml` took 2.8 s, in one run. Twelve million messages, queued in 30 s instead of ten minutes, took 18.6 s and 8.5 GB, with
the other lanes at a p99 of 197 ms. No core was idle during that drain, which ran at 700,000 a second; with cores to spare it reached
1.1 million. A block of 12 MB then takes 30 to 80 ms to reach the disk, and the next view waits for that.

## The lone relayer's stalls

Three traced runs of 1.2 million showed none. With 3.6 million and the other lanes busy, the first run had three, of 1.0 to 1.1 s.
Each was a chunk that the replica had granted and the relayer never read, so that nobody had it until the claim or the hedge ran out.

Our first guess was the rule above, which passed over a grant below any unanswered upload, however fresh. It did that to grants of hoarded chunks, and could to one that
was overtaken. Now the upload must be 200 ms old, and a chunk whose own upload may have been lost is carried again. The next run still stalled, for 0.7 s.

The cause was two equal limits. A replica grants until it holds 24 MB of a lane, and a relayer stopped reading at 24 MB in flight, which counts what is still on its way.
So the last grant waited for room, and a probe, or the news that the ledger was back, made the relayer forget it. With its room full of uploads behind that hole,
it could not even claim the chunk again. The relayer's limit is now 40 MB. One run since had no stall and took 3.9 s, against 4.8 and 5.3; that is too few to call it proved.
We take the half-second stalls for the same fault, but never traced one of those.

The resend timer, the pool's refusals and the leader's timeout were all suspected, and had no part in these.

## Where a drain's cores go

Each message of a backlog cost about 2.2 µs on each of the destination's four replicas, 2 on the relayers and 1.5 on the source. The other lanes, at 20,000 a second,
take half of the machine. The disk gets 162 bytes a message on each replica, once, and those are mostly random memos. It took 1.4 GB a second when asked, and a drain asks for 0.5 to 0.9.

| what we found | the change | before | after |
| --- | --- | --- | --- |
| The door needed the books for a chunk's committee, and execution locks them half of the time | It reads a copy meanwhile | 52 to 61 ms at the door, p90 | 15 to 17 |
| The drive idled while a block was copied to the cache | It is handed each MiB at once | 39 to 48 ms for 12 MiB, in a test of four writers | 27 to 35, and half the time in the kernel |
| Counting a chunk's messages missed the cache at every length | The bytes are read ahead | 130 ns a message | 50 |
| Buffers doubled as a chunk or a block was encoded | They are reserved | not measured apart | |

In alternating runs of `drain-under-load.toml`, both builds traced and without link-time optimisation, with compilers paused but others' tests running:

| | seconds from the restart | thousands a second, once voting |
| --- | --- | --- |
| before | 6.4, 6.4, 6.4 | 708, 714, 716 |
| after | 6.2, 4.8, 5.2 | 708, 1,000, 912 |

The first of each ran beside our own tests. The best run of all, before the last two changes, took 4.3 s. Twelve million took 16.2 s with compilers taking all that was left of the machine.
**We have no run of twelve million on a quiet machine, and none that reaches 10 s.** That needs 1.35 million a second after the wait to vote.

**That live traffic is no slower is not shown.** In six pairs of `experiments/pace/short.toml` on the shared machine, the p99 was 123, 285, 134, 131, 135 and 126 ms before,
and 187, 195, 186, 148, 230 and 136 after; the cores' median was 15.2 against 16.0. A build with only the last three rows of changes gave 193, and one with all four 132.
We know of no way in which they would slow small blocks, but it needs measuring on a quiet machine.

There, with these and other changes, `steady.toml` had a p99 of 127 ms in 13.6 cores, against 124 in 13.9, and [a longer gathering](pace.md#looking-for-the-next-millisecond) explains two of the three milliseconds.
`outage.toml` took [11.4 to 14.6 s](../measurements/earlier-figures.md#twelve-million-messages).

## Not taken

- **Blocks of 24 MB**, with a wider window: 4.9 s against 4.3 in one pair of runs. The audit failed, which was its own fault: it could not read a block above 16 MB, though a valid one may have 40. It now can.
- **Waiting 300 ms for a claim's answer, and granting a hoarded chunk again sooner.** On a starved machine eight relayers upload 1.3 times the backlog, and we blamed claims that move to another replica.
  With both changes it was 1.25, in 18.0 s, and a pair of short runs did not differ.
- Only reasoned about: hashing several leaves at once (a twentieth of the drain's cores, and a new library in `proof`), and one sync for several executed blocks.

## A slow replica at the meeting place

On separate machines one drain of three took 28.6 s. Its blocks' times showed replica 0 needing up to a second for each heavy block, and falling 15 s behind. The others went on without it, and then stood
at 8.2 million for seven seconds. Two lanes' relayers claim their chunks at replica 0, which granted what it lacked itself, and the ledger had long applied. Only the hedge moved those lanes.

We first blamed the new skipping of slow leaders, which no longer holds a ledger to its slowest replica. But with one disk held to 60 MiB a second, the older code was as slow: 36 s against 37.
Now a replica refuses claims while f + 1 peers are more than eight blocks ahead, and relayers go to the next. With that disk, the other three then took 8.7 s. A replica that *lies* about claims is still
left to the hedge, and one that is far behind still [catches up slowly](../measurements/machines-with-rotating-leaders.md#a-backlog-of-12-million), for a reason that we have not found.

## What is left

Two single threads on each replica, which get only their share of a machine with no idle core. The executor takes 0.55 µs a message, a third of it for the one in twenty that calls a contract,
and falls up to eight blocks behind. The thread that serves the world takes as much, to decrypt and copy uploads. Relayers go by the verdicts of the two quickest replicas, so a slow one
falls further behind, asks for whole blocks, and then misses its own turn: all lanes stand still for 0.4 s. A hoarded chunk still holds up its own lane for about as long.

## After stable leaders

These are single runs on a 32-core machine shared with builds and tests, without link-time optimisation. The same build could take half as long again when the machine was busier.
`backlog-under-faults.toml` took 22.6 s at first, and 5.9 s after the first three changes below, with the other lanes at 160 ms from send to receipt.
`outage-short.toml` took 2.7 s after all four, and 6.9 s on a busier machine after three.

**A listed relayer that claims and never delivers** held the last lane to 250,000 messages a second, since each window cost 400 ms. Claims now have ranks (`pool/claims.rs`). A relayer that has delivered a whole chunk
ignores the claims of those that have not, and loses that rank when a claim of its own expires. A ban for a fixed time was rejected: on a slow destination it hits every honest relayer, and then lets the hoarder back in first. Credit goes to
the connection that uploaded, because a hoarder can make itself the last claimant of a chunk that another delivers. A relayer that delivers one chunk for each that it withholds can still cost 400 ms a window, as before.

**Four leaders in a row were deposed** while all replicas wrote the first block of 12 MB. A replica no longer blames the leader while its own vote waits for its own disk.

**Live lanes' syncs queued behind the backlog's writes.** A large write is now synced every 2 MiB. With four writers of 250 MB a second each, which all settings sustained (`drain-disk.py`, two rounds of 1.5 s):

| MiB for each sync | no large writes | 12 | 4 | **2** | 1 |
| --- | --- | --- | --- | --- | --- |
| a small sync's p99, ms | 4, 9 | 17, 29 | 8, 13 | 6, 7 | 3, 6 |

We took 2, since a drive with slow syncs pays for each. We did not lower the priority of the drain's threads: with the data in memory, live lanes kept a p99 of 104 ms through a drain that filled the machine.

**The last lane went in bursts** of about 120 ms, at 600,000 to 900,000 a second, because it could hold 24 MB and the leader may have 36 MB in progress. A lane may now grow until all lanes together hold 56 MB, and a relayer reads
four chunks at once. Alone on two ledgers, with its data in memory, one lane then drained at 2.2 million a second. We have no clean run of that network from before, and the one full-size run after it was on a busier machine and took 7.4 s.

**Twelve million** (`twelve-million.toml`) took 9.3 s with the nodes' folders in memory, and 19.3 s on the disk. There, the drain ran at 1.3 million a second for 3 s and then at a steady 470,000, which is 300 MB a second, while other ledgers'
small syncs went from 3 to 22 ms. That scenario writes 17 GB in the 30 s before, so we take it for the virtual disk's sustained rate. `outage.toml` spreads those over ten minutes, and was not played.

What remains is the 0.9 s before a restarted ledger votes, and the executor's one thread at 1.5 million messages a second, half of it in contract calls. Together they make 5.1 s for six million, and 9.1 s for twelve.

## With a new leader for every block

A backlog drains more slowly than at `68bfe55`. **We found no single cause, and changed nothing.** We played `backlog-under-faults.toml`, with its last phase shortened to 12 s, on an EPYC without AVX-512 that ran nothing else.
The builds had no link-time optimisation, and all but two of the newer runs logged each view and each read.

| | recovery, s (5 allowed) |
| --- | --- |
| `68bfe55` | 6.6, and 10.3 while the host took cores away |
| the code of `d1f17335`, before that day's renames | 8.0, 8.3, and 10.3 while the host took cores away |
| that, without the replica's processor limit for nodes | 7.5, 7.5 |
| that, with eight open reads on a lane in place of four | 8.0 |
| both of those changes | 7.5 |
| only with twice as much backlog proposed and not yet executed | 7.5 |

The run of 8.0 s drained for 6.8 s. Views spent 3.4 s of that between the last replica's vote and their end, which is mostly the write of the block. They spent 2.6 s between the proposal and that vote,
0.6 s waiting for a leader to propose, and 0.3 s in views without a block. One replica of four is down, so every view waits for the slowest of the rest. We think that it is waiting for messages which the leader already has.
Stable leaders overlapped those waits with the next views. The executor was busy for 4.7 s, and a restarted ledger waits about 1.1 s before it votes, so no change to consensus reaches 5 s on that machine.

The trace showed that no processor limit made a relayer or a replica wait for more than 0.15 s in all, so we cannot explain the gain of the third row. We kept the limit, which protects a replica from a flooding node.
The last row is one run, and would double the wait of a live lane into the same ledger. The engine's pipelined handoff is the next thing to try.
