# Who may read

**Problem.** Anybody with `network.toml` read every payment and balance. `public = "closed"` only kept strangers out: a validator's key or a third ledger's still read everything, and nobody outside could watch for forgeries.

**Decision.** Each call names the scope of what it shows, and one function gives each key its rights (`support/net/src/read_policy.rs`). A handler gets its connection from `Frontend::accept`, which takes the scope.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where are keys listed? | `[access]` in each node's `network.toml`, beside the register's replicas and governors | Signed, expiring grants need no edit on a peer. They are the next step, and need a format, a command and an end for streams that outlive them. |
| Is a key under `clients` an own key? | no | Operators list other banks there for a share of the node, and would have opened their books to them. |
| What does a file without `[access]` mean? | open | Private would have cut off every gateway and keyless relayer of an existing network at its upgrade. |
| How does a peer know that an excerpt is whole? | The events must cover the numbers between two signed cursors. Otherwise f + 1 replicas must agree. | Sending every leaf hash does not show that the hidden leaves are of other lanes. Always asking f + 1 replicas fails where only one still has the block. |
| Is every gap "cannot tell"? | only one that no adoption, restore or pruning can explain | An adoption passes over messages that were applied before, with no event. One old adoption would have blocked every later reconciliation. |
| How is the gateway's token sent? | as a bearer token or a password | With only the first, the explorer and the Python client would each have needed code for it. |

## What reading the calls found

- `SubmitTransactions` checked the state before the signature. With an account's public key, which is published, a stranger learnt its nonces, and the room under a cap and so the lane's position. Callers who may not read the ledger now get those errors only for signed transactions.
- `health` found an agent's headers by reading its blocks. `History` got a public `Header` call.
- A refusal tells an operator which key to list, so one Byzantine replica could have named its own. A client shows only the words that f + 1 replicas share.
- A stream of blocks that ends means "pruned", so a refusal must not end it. Readers ask first.
- A relayer that may not read a lane would still have claimed its backlog, and delayed those that may.

## Cost

It was not measured. An own key costs one scan of the listed keys for each private call, and a subscriber one for each stream. An excerpt is read from the disk, and its tree is built only for a block that applied something from that source.
