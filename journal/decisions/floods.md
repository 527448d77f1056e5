# One replica that sends large frames

## The problem

The toll counted a peer's frames and did not weigh them. One thread serves all of a replica's peers, and it also decoded what they sent, so 64 MiB of
small transactions held up every vote. All peers shared one inbox of 256 frames, which could be 16 GiB. Reading for what else a large frame costs found two more:
one small transaction in the pool kept its whole frame alive, and a peer could have the ordering thread encode its own large block again and again.

No limit on size or rate would do. An honest block can be 44 MiB, and a replica that catches up takes hundreds of megabytes a second.

## What we chose

| what is shared | one peer's share | where |
| --- | --- | --- |
| the thread that serves replicas | Half of its time, by the clock, for all connections to and from that peer. Beyond that its tasks wait, and lose nothing | `wire/src/turns.rs` |
| the inbox | One place in the line, however many links it opens. The inbox holds a frame for each replica, as a peer that waits for its turn keeps its slot | `wire/src/mesh.rs` |
| the router's time | 20,000 small frames a second, and 16 MB of others. More, or any above 1 MiB, is decoded on one of eight threads | `replica/src/toll.rs` |
| memory | 64 MiB of frames each for decoding, for gossip in the pool, and for blocks on their way to the orderer. Beyond that frames are dropped, as a link may | `replica/src/share.rs` |

These were reasoned about, and not built:

- *A thread for each peer* is simpler, and the kernel would be fair for us. But three votes would wake three threads where they now wake one, on the live path ([threads.md](threads.md)).
- *A price for each byte* misses pings, half-sent messages and large answers to small questions. Time covers them all.
- *One account of memory for each peer* can deadlock: blocks wait for the orderer, the orderer for a restore, and the restore for an answer that finds no room.

## What it does

Two ledgers, four validators and development builds, on a shared 32-core machine with a load average of 40 to 80. One run each, and times from sending to receipt, in milliseconds.

| | before: median, p99 | after: median, p99 |
| --- | --- | --- |
| 1,000 messages a second, while one replica plays `flood` | 1,748, 21,660 | 449, 978 |
| 6,000 a second, and no fault | 65, 104 | 66, 105 |
| 3,000 a second of about 20 KB, while a wiped replica catches up | 193, 874 | 159, 653 |

The second row was then run twice more on each side. The threads that serve replicas took 7.6 and 7.8 s of CPU before, and 8.2 and 7.7 s after: no difference that
this machine can show. We think that what is left of the first row is the flooder's own turns as leader, whose blocks it loses behind its flood, but did not measure that apart.

## Limits

- A step cannot be interrupted, so an honest frame can wait while one of the flooder's is copied.
- The flooder keeps up to 16 threads busy at each peer, besides those that hash a block for them. On a machine with few cores they compete with the rest.
- Shares count frames as they came. Decoded they can be several times as large. The door's 192 MiB, the send queues' 80 MiB and six blocks on trial come on top.
- Nothing here defends a link's bandwidth.
