# Sealers replay the chain into the ordinary host

**The question.** An EVM chain has no header that our validators can check, and Solidity cannot afford Ed25519, evidence or the register. How much of a ledger belongs in the contracts?

**The decision.** The contracts decide whatever moves value or takes a number. The sealers record those decisions in the same `Host` that every ledger embeds, and sign its headers ([evm.md](../../docs/concepts/evm.md)).
Each decision has one owner, so the two cannot disagree about a message. The host refuses nothing that the contracts did, and appends no message of its own.

A sealer is the agent with another source of blocks. It shares the agent's outbox, history, retention, restore check, `last_signed` and services.

| choice | why | instead of |
| --- | --- | --- |
| Orders are logged as notes, and the list of those that wait is replayed state. | Every sealer votes although the governors reached only one, a restart loses none, and the owner derives the same calls with no file and no trust in a sealer. | Passing the order's file to each sealer and to the owner. |
| An order's identity is the digest that the governors signed. | Anybody can drop a spare signature, which would change the action's hash and split the votes. | The submission's id. |
| Signatures are gathered when a header is read, and only cached. | A sealer with an empty disk needs nothing but the chain. The price is that old receipts need a running quorum. | Storing signed headers, and a protocol to fetch them. |
| A block is complete if the next event's number follows, or the contracts' count is reached. | It needs state only at the newest final block, so a pruned node will do. | Asking for the count at every block. |
| Nothing is queued for the chain. Each round derives the calls from the state, and each call is idempotent. | A crash or a rival repeats a call at worst. | A durable queue of transactions. |
| The contracts may follow a handover ten seconds before the host has verified it. | Anybody may call `follow`, and its event lacks the step. Stopping at once would let a stranger stop any lane at each change of the committee. | Letting only sealers follow. |
| The first order about a new ledger or asset opens its lanes or lists its token. | A new lane is paused with caps of zero until then anyway, so a join needs no approval of its own. | An action after each join. |
| A recorded block applies notes in the order of their logs, also key proofs. | The contracts have already acted in that order. | Key proofs first, as on other ledgers. |

**Not built.** Validators that compare a header with the contracts' `rootAt` would prevent a quorum of sealers from sending undebited value. They would need access to a private chain. No signed bytes would change.
