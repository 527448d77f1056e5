> **Partly superseded** by [bundles.md](bundles.md) and [rotating-leaders.md](rotating-leaders.md).

# When to check a signature

Every replica checks every transaction and every certificate itself. That leaves open *when*. On one machine the answer decides the
latency: from the source's block to the destination's, all 32 cores are busy, and then for a third of the beat they are idle.
All figures are from short runs at 20,000 a second on a shared 32-core machine, whose speed varied by a quarter between runs.

## Transactions: earlier

A peer's transactions were checked when they turned up in a block, which took the first 10 ms of each beat. Half of them went in
the block that delivers, and slowed that too, though nothing could certify them before the next cut.

Now most are passed on 14 ms before the beat and the rest 3 ms before it, and the peers check them on arrival (`gossip.rs`). The verdict
is shared with the block's check, which waits for it or works it out, so no signature is checked twice. A block between two cuts takes
transactions only if many wait, or one has waited long. For the same reason a few transactions may wait at the door for more.

This moved the point at which a message counts as final. "Final to applied" fell from a p99 of 97 ms to 51 or 61, and **most of that is
bookkeeping**: the message now does its waiting before it is final. Send to receipt is the honest measure. With
[one sync a view](one-sync-a-view.md) its p99 went from 172 and 175 ms to 141, 144 and 163.

## Certificates: later, and together

Each of 24 replicas checked five certificates at its door, one pairing each, before its leader could propose. That was 230 ms of CPU in the busiest 20 ms of the beat.

| option | |
| --- | --- |
| Hold deliveries unchecked, and check them in the block | One lie from a trusted connection would displace the true delivery. Not built. |
| Check together whatever waits at the door | Deliveries arrive milliseconds apart, so it either waits or finds little. By arithmetic it saves a quarter. Not built. |
| **Only the leader checks at the door** | Chosen. The others leave the delivery waiting, meet it in the block, and check the block's certificates in one multi-pairing while they vote. |

Nothing enters a pool unchecked. A waiting delivery is checked after all when its replica comes to lead, when a block goes by without
it, or after 100 ms. So a ledger that is never idle, such as one that spans continents, behaves as before.

Checks at the door fell from 120 a beat to 30, and the replicas' BLS from 2.8 cores to 1.5 (the validators' fell by a tenth between those
profiles, which is the machine). The weights of the multi-pairing come from a secret, or two false certificates could cancel out.

## Votes: together

A validator synced and sent 3.6 times a beat, as the six checkpoints trickled in. A destination waits for all its lanes anyway. So a validator
now signs each as it comes, and waits up to 4 ms for a source that is due before it syncs: 1.8 times a beat. The slowest source finds it idle.

## Each switched off in turn

Two rounds at a beat of 64 ms, while the machine was very busy. They show the direction, and no more.

| | send to receipt p99, ms | cores |
| --- | --- | --- |
| as built | 114, 136 | 17.8, 21.0 |
| every door checks at once | 233, 135 | 20.2, 20.2 |
| a validator never waits | 220, 126 | 20.5, 20.3 |

The second round shows nothing at all. The evidence is the counts above, and the stages: from the beat to the destination's finality proof took 55 ms at the
median before these last two changes and 41 after, though a [faster library](../measurements/throughput.md) for transactions came in between.

## What went wrong

Keeping transactions out of the blocks between cuts let one lying replica keep them out altogether: it could hurry the others through their
turns, take every beat itself, and cut with an empty block. A review found that within the hour, and an older bug beside it ([bugs.md](../bugs/bugs.md)).
