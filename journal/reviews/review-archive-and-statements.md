# A reading of assets without a home, the archive and statements

A review that had no part in writing them read these at `01cbc6fd`, against [P376 to P392](../../testing/promises.md#archives-statements-and-a-gateways-memory). It played no faults under load.

## Fixed

The tests of the unsealed block, the webhook's id and the data folder fail with their fix taken out.

| what went wrong | fix | test in `testing/regressions/archive` |
| --- | --- | --- |
| A chain's users see a payment before it is sealed. The archive took the sealers' newest header for the end, so a complete statement could deny that payment. | It asks the sealers to read their chain first, as `status` does. While they cannot, it reads nothing. | `unsealed_blocks.py` |
| An archive that begins anew counts its rows from 0, and forgets its webhooks' names. A `from_position` that was left in its file then skipped that many rows in silence. | `after` takes a cursor, which names its store. Another store's is refused: beginning at 0 would post credits that the receiver has booked without ids. | `webhooks.py` |
| A webhook's id covered the block's time. A payment that both branches of a fork had applied got two ids, and would be booked twice. | The id covers only the message. A ledger skips bytes that it has applied under that number, so two credits never share one. | `recovery_and_revision.py` |
| A new archive of a database that had received nothing could not tell pruned steps from idle ones. Sends that outlived their steps got a later time, and no gap. | The agent says how far it has released its blocks. | `pruned_days.py` |
| An old copy of a store keeps its id. If the ledger had pruned what the copy lacked, later rows got other positions, and the original's cursor skipped some. | A cursor names the row before it, and is refused if that is another. | `old_copy.py` |
| Python sent a row's `reference`, which is bytes, as `b'…'`, and got a complete, empty statement. | It takes bytes for a reference and an account. | `interfaces.py` |
| A data folder that existed, such as a copy from a backup, stayed open to every user. | It is closed as a replica's is. | `interfaces.py` |

A later reading of the gateway found one more. With both ledgers silent and no archive of the source, the destination's archive was believed, though it may hold a forgery. The destination must now say that the lane is not frozen.

A fork that changed only outcomes went unnoticed, and no event withdrew an abandoned credit. Both were [reproduced and fixed](../decisions/an-archive-and-a-fork.md) later.

A true message that was applied behind a forged one keeps that receipt, whose head covers the forgery. The archive compared whole frontiers, so that row and all later ones of the lane stayed `pending`. It now looks up each message of such a run, and compares its bytes. `a_statement_gets_the_outcomes_of_the_payments_that_were_applied_around_a_forgery` fails without that.

[An account with two addresses](../bugs/an-accounts-other-address.md) had only one in its statement.

## Open, and not reproduced

- **A database's send that waits** is debited, and is no message yet, so no statement has it. A credit that waits in `unposted` is listed and posted as delivered.

## Assets without a home

No loss was found. Every use of `home` in the host, the agent, the chain's deployment, successions and the audit treats such an asset as one whose home is elsewhere. The exception is retirement, which is the stricter for it. The column's migration is in this release's new step, so every earlier database gets it.
