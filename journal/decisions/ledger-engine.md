# The ledgers' engine: `simplex` without `marshal`, and execution after ordering

## The problem

A stand-in ledger must order blocks among four replicas of which one may lie, and give validators a
small header with a finality proof. The design named commonware's `simplex` with `marshal`, its
layer for spreading, storing and fetching blocks, and a header that is part of the voted block.
The measurements made before the design listed what that costs:

- about 17 syncs a block on each replica, and each payload written twice;
- a block may be final only through a descendant, so a proof can need a chain of headers, and the
  certificate signs a digest, not a height;
- a replica with an empty disk votes twice.

A header inside the voted block has a further price: the leader must execute before it proposes, and
each follower before it votes, on top of blocks that may never become final. That needs a state that
can fork, and puts execution on the path of every view, twice.

## Options

These were weighed on the earlier measurements and on the engine's source. Only the last was built.

| | state | finality proof | syncs on the way to a receipt |
| --- | --- | --- | --- |
| `marshal`, header in the block | forkable | the engine's format, perhaps a chain | `marshal`'s and ours |
| Malachite, header in the block | one block ahead | the engine's format | its log's and ours |
| `simplex` alone, header signed after execution | one, final | three Ed25519 signatures | the engine's votes, one for the block (during the vote), one for its effects |

Malachite was set aside for its timeout at every fourth height while a replica is dead.

## The choice

The engine orders digests and knows nothing else. A final block is executed, its effects are synced,
and each replica then signs the header. A quorum of those signatures is the finality proof. It costs
one more message between replicas, and buys a good deal:

- The `proof` crate knows no engine. Every height has its own proof, and two proofs for one height
  name the replicas that signed both.
- The proof shows that a quorum has the block *on disk*. A receipt is therefore a proof of the
  third promise, not only a replica's word.
- A header is a function of the chain, so a replica that lost its disk can only sign the same again.
- Voting checks a block's shape and nothing else. Signatures are checked while the votes travel, in
  one batch, and execution skips what is badly signed. A transaction that a peer passed on is not
  checked before that at all. (It now is, [on arrival](checking-late.md).)
- A long execution overlaps the next view.

What we had to write in `marshal`'s place is `order/`: a tree of the few unexecuted blocks, and a
request for a missing one.

Figures count "final" from when a replica learns the engine's decision, which is before the finality
proof exists. That errs against us by the time of an execution and a sync.

## When a replica may vote

It cannot know that its disk is the one it had: an old copy looks sound. Three rules were considered.

1. *Ask the peers for their view, and abstain through the next.* A liar claims the greatest view;
   with proofs demanded, a whole ledger that restarts still abstains for ever.
2. *Wait for a final block with a later time than the start.* Safety would rest on clocks.
3. *Greet the peers with a random number, and wait for a final block that carries it.* That block
   was made after this start, so no later view was open to an earlier life. No clock, no claim.

The third is the rule. It cannot work when the ledger needs this very replica to finalize anything,
so then the replica goes by its journal, which it first compares with the newest of its own signed
votes that the peers hold. If votes are missing it waits three seconds, proposes and approves nothing
in the views in doubt, and counts as the ledger's one fault. If none is seen to be missing it still
waits 0.9 s for the ledger to go on without it, or 1.8 s if its journal is behind the blocks, so that
the better journals go first. Only a ledger that has no block yet starts at once.

No rule can do without that fault. Take a replica whose vote is needed in an open view. Either it never
voted there, or it did, the vote reached no peer's disk, and its own is a copy from just before. It and its
peers hold the same bytes in both cases. It must vote in the first, so it votes in the second.
