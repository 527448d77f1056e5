# A source learns every outcome

## The problem

A source knew only how many of its messages a destination had applied. A refused notice or call left no trace on the source, and a count does not say
*which* bytes were applied: after a forgery, the destination truthfully acknowledges a number whose true message it never saw. The reference ledger's clients
asked the destination for a receipt. A database cannot do that, and nobody can while the destination is down.

## What was chosen

- A checkpoint carries the head of each inbound lane's applied messages.
- Every refusal travels on the reverse lane. It carries the applied root up to the refused message.
- The source keeps one number for each lane, the one after the last refusal, and records `Settled` events. Its reader compares an event's root with the source's own tree.
- A header carries how far each lane is settled, so `server` finds the event by binary search, and no kind of ledger needs an index of its own.

The rules are in [protocol.md](../../docs/reference/protocol.md#outcomes).

## Showing that no refusal came

"Delivered" is the absence of a refusal, and a Merkle log cannot prove absence briefly. These options were weighed by their sizes. None but the last was built.

| option | why not |
| --- | --- |
| Put the reverse lane's messages between two checkpoints in the proof | It holds other people's payments, and after an outage it is a whole backlog. |
| Keep the refusals in the host until a checkpoint settles them | 41 bytes each, and a user can queue 12 million during an outage: 500 MB of state, and one event of that size. With a cap on the list, one user erases the others' outcomes. |
| Let the refusal name the refused leaf, and prove the gap between two refusals with a second event | After a recovery the numbers are applied twice. A gap from the first pass and a root from the second would prove a refused message delivered. |
| Let the refusal carry the applied root | Each event stands alone, and the state is constant. It costs 32 bytes, and at most one hash for each level of the tree, for each refusal. |

A refusal is thus a certified acknowledgement of everything up to the refused message, and it arrives in order. A receipt also needs a checkpoint whose reverse head the
source has reached exactly, with the message under its applied root. The heads are compared by root, so another branch of a restored destination settles nothing.

The price is that the source's own replicas attest to the absence. The committee certifies only that the destination applied these bytes. A third party who does not trust
the source should ask for the destination's receipt.

## Checking the root before pruning

The host has only each lane's frontier. The first version let the store prove the root to be a prefix before it pruned. That left a hole: a captured destination could acknowledge true
counts under false roots, which freed room in the lane and never freed the disk. A consistency proof in every acknowledgement would close it, at the cost of a round trip and a target that moves with every block.

Now the host remembers the lane's heads at its last 256 unacknowledged checkpoints, which is 10 KB at most, and prunes only up to a head that it recognizes. Deliveries end at
checkpoints unless there is a backlog, so it nearly always does. Counts that it does not recognize free one more `lane_limit` and no more. The check is deterministic, and the same for every ledger.
[A later review](../reviews/review-joins.md) found three ways around it, and closed them.

## Two applied heads

Two checkpoints conflict if they have applied equally many messages of one era under different roots. That needs no proof, and it is transitive, so a validator still compares a
checkpoint only with its neighbours, and an honest one is never named. Heads of different sizes are not compared: the destination has no tree to prove it from.

## Costs and limits

- A checkpoint grows by 32 bytes for each ledger, and a header by 40.
- A notice now costs as much as a transfer, since it pays for its refusal. The default budget carries 10,900 empty notices a second on a lane, where it carried 21,800.
- A recovery voids what was settled. The relayer then offers the same count again, since only its root has changed.
- A destination does not remember how it ended a message that it skips after a recovery, so it answers `AppliedEarlier`, and the source cannot tell.

## Positions

One new total for each source and asset, the transfers credited, gives both directions: what was sent and not refunded follows from it, the position and the suspense account.
A net position alone could not separate value in flight from a disagreement.
