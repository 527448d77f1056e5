> **Partly superseded** by [rotating-leaders.md](rotating-leaders.md).

# One sync a view

Written for rotating leaders. [stable-leaders.md](stable-leaders.md) makes the argument again, with a silence of 48 views instead of one.

## The problem

We timed every stage of a beat (`experiments/pace/stages.patch`). Of the 58 ms from a beat to the destination's finality proof,
22 went from a proposal to the engine's decision: 11 on the source and 11 on the destination. That is three hops on loopback.

The engine syncs its journal at each of four steps: its vote for the block, the quorum's certificate, its vote to finalize,
and that certificate. With the leader's own vote first, five syncs lie in a row. All ledgers beat together, so they queue:

| `fdatasync` of 4 KiB, p50 / p99 in ms | appended | overwritten | direct | preallocated |
| --- | --- | --- | --- | --- |
| one writer | 0.66 / 1.15 | 0.45 / 0.79 | 0.47 / 1.15 | 0.64 / 1.11 |
| 24 writers in the same instant | 1.65 / 2.77 | 1.30 / 1.89 | 1.14 / 1.70 | 1.23 / 1.81 |

Each also costs about 0.2 ms of CPU. We had hoped for a cheaper kind of write, and there is none: there had to be fewer.

## What must be on disk

A ledger's safety rests on two things that an honest replica never does in one view.

- **It never votes both to finalize and to skip.** So those votes are synced before they leave, as before.
- **It never votes for two blocks.** For this it need not remember *which* block. It is enough that after a restart it votes for none in
  any view in which it may have. So a vote for a block leaves unsynced if the disk already holds the view before, and a replica that
  starts is silent through the view after the newest that it finds. It still votes to finalize or skip there.

Certificates bind nobody. One that is lost is asked for again, or covered by the next.

The price is one skipped view after a whole ledger restarts. A single replica that restarts is past those views before it votes.

## Options

| | |
| --- | --- |
| Change the engine | We write no engine. |
| Skip the sync when the journal's new bytes are a certificate | Needs the engine's private format. Not built. |
| Wrap the signing scheme, to learn that a vote was made | Some fifteen methods passed through, and it cannot spare the vote for a block. Not built. |
| Let the engine run on, and hold back all that it says until the sync is done | Its decisions must be held too, as a certificate may contain our unsynced vote. Not built. |
| **Sync in the call that sends the vote** | Chosen. The engine is blocked meanwhile, so it cannot act on that vote. It gets a thread of its own. |

After a failed sync nothing more leaves, and the engine's next write never returns.

## What it gave

Short runs at 20,000 a second on a shared 32-core machine, at the median:

| | proposal to decision, source | the same, destination | syncs a block on each replica |
| --- | --- | --- | --- |
| before | 10.8, 12.6 ms | 11.4, 15.1 ms | 6 |
| after (`41b3977`) | 7.4 ms | 8.0 ms | 3 |

The other two are the block and its effects. "After" includes the changes of [checking-late.md](checking-late.md) to gossip.

## How we know that it is safe

The simulation used to run the engine on its runtime's storage, where this would never have been tried. It now runs this journal,
on disks that lose what was not synced. Two planted bugs, no silence after a restart and no sync before a vote that ends a view,
are both caught. Somebody who did not write the change read it against the engine's source and found no hole.
