# An archive and a fork of its ledger

**Problem.** [A reading](../reviews/review-archive-and-statements.md) found two wrong answers. No event withdrew a credit that a fork had undone. And an archive compared only its lanes' heads until a recovery, so it read on into the other branch if both had applied the same messages with other outcomes.
`fork_of_outcomes.py` in `testing/regressions/archive` shows both: one branch credits a payment, and the other refuses it. The options below were weighed on paper.

## Noticing

Each block must name the one before as its parent. An agent skips idle blocks, so after a skip the archive asks for its own last header again. If the agent has forgotten that one, it asks for the last block that applied something.
A ledger whose newest block is below the archive's now makes statements incomplete, where they had been called complete.

The archive does not wait for a recovery, since a rollback of which nobody has evidence never gets one. If the first branch wins after all, the next archive withdraws in its turn.

## A pruned height

A recovery names no height or block, and the trail is pruned like a lane. So an archive that returns after its ledger has pruned the blocks to compare cannot learn its branch. It reads on, since nearly every such outage has no fork, and records that height in its cursor.
At the ledger's next recovery, whether that came during the outage or comes later, it stops and says that it cannot tell. It withdraws nothing, since the credits may be true. The store that replaces it posts `ledger.recovered`.

The price is that a recovery without a fork stops such an archive too, and its pruned payments are then served no more. Serving them as doubtful would need a mark in every statement, proof and client.
`fork_at_a_pruned_height.py` tests both orders, with a recovery and no fork.

## Withdrawing

A binary search finds the first inbound run whose block the ledger lacks. The replicas may be split, so a block counts as abandoned if any of them shows a conflicting one. The result is synced before any withdrawal is posted, so a restart finishes them, whatever the ledger shows by then.

| option | why not, or why |
| --- | --- |
| Cut the store back to the fork, and read on | It would keep the history that the ledger has pruned, and need no operator. But eleven tables and three indexes would need a way back, and a run's proof is under its page's last header. |
| A credit's id covers its block, so each branch has its own | A receiver books twice if the store is lost before it has withdrawn, or is put back from a copy. |
| A credit's id counts its withdrawals | A new store does not know the count, so its credit would be taken for a repeat. |
| **The old store withdraws and stops. A credit keeps its id, which the receiver forgets when it reverses the entry** | The new store needs nothing from the old. A receiver that ignores withdrawals still books a payment of both branches once. |

Every credit of an abandoned block is withdrawn, posted or not, since a webhook's cursor is not synced. A withdrawal's id covers the time at which the fork was found, so a second withdrawal of one payment is no repeat.

A store that was lost, or put back from a copy, does not know what it has posted. So each webhook also posts `ledger.recovered` in every later era, under an id of that era. It cannot tell a fork's recovery from another, and repeats the event at each start, which spares it a record.

**Limits.** No credit of a pruned block is withdrawn. A fork at a pruned height that no lane contradicts goes unnoticed until its recovery. No test forks a database or a chain under an archive, or splits a ledger's replicas.
