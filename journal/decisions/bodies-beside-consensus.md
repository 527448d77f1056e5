# Message bodies: inside the destination's consensus, or beside it

## The problem

A backlog of 12 million messages is 2 GB. Relayers upload each chunk to all four replicas, and in the baseline the
leader then sent the same bytes to the other three in its proposal. A follower that had not got a block within
30 ms also asked its peers for it, which for 12 MB meant always. `outage-short.toml` drained at about 330,000
messages a second.

## Both sides

*Inside* is the baseline's way, with the request for a missing block put off to 100 ms. *Beside* (`outline.rs`): a
proposal names each delivery of 128 KiB or more by its certificate, range and proof, and a follower fills in the
messages from what relayers gave it. The result must prove itself and match the digest, so nothing is trusted. After
40 ms without them it asks the leader for the whole block. Small deliveries still go inside, since the proposal may
overtake them.

A backlog of 3.2 million messages, with 20,000 a second on the other lanes meanwhile
(`experiments/pace/drain.toml`); alternating runs on a busy 32-core machine:

| | seconds to clear | other lanes, final to applied p99 |
| --- | --- | --- |
| beside | 11.1, 11.3 | 156 ms (first run) |
| inside | 12.0, 12.3 | 155 ms (first run) |

Beside is 8% quicker and is kept. Inside remains as a switch in `experiments/pace/knobs.patch`.

## The wrong guess

We expected a factor of two or more, and got 8%, because the network was not the limit. During the drain the disk was
busy 85 to 90% of the time and wrote 300 to 350 MB a second, which is what `dd` gets from it (336). Four replicas
each write 165 bytes a message to that one disk, beside the live traffic of five other ledgers. At that rate 12
million messages are 7.9 GB and 24 s, whatever the protocol does.

## What would close it

- A disk for each replica, as any real deployment has: see [machines.md](../../docs/reference/machines.md).
- Writing less. Four fifths of the messages are transfers, and most of a transfer is its memo, which has no effect on
  the books. A destination could keep a transfer's effect and its leaf hash only. Its recipient would lose the memo,
  and a replica could no longer check a block that it fetches from its proof alone. Not built.

The disk was itself a wrong guess: see [backlog.md](backlog.md).
