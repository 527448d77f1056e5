# A reading of assets without a home, the archive and statements

A review that had no part in writing them read these at `01cbc6fd`, against [P376 to P392](../../testing/promises.md#archives-statements-and-a-gateways-memory). It played no faults under load.

## Fixed

The tests of the first, third and fifth fail with their fix taken out.

| what went wrong | fix | test in `testing/regressions/archive` |
| --- | --- | --- |
| A chain's users see a payment before it is sealed. The archive took the sealers' newest header for the end, so a complete statement could deny that payment. | It asks the sealers to read their chain first, as `status` does. While they cannot, it reads nothing. | `unsealed_blocks.py` |
| An archive that begins anew counts its rows from 0, and forgets its webhooks' names. A `from_position` that was left in its file then skipped that many rows in silence. | `after` takes a cursor, which names its store. Another store's is refused: beginning at 0 would post credits that the receiver has booked without ids. | `webhooks.py` |
| A webhook's id covered the block's time. A payment that both branches of a fork had applied got two ids, and would be booked twice. | The id covers only the message. A ledger skips bytes that it has applied under that number, so two credits never share one. | `recovery_and_revision.py` |
| Python sent a row's `reference`, which is bytes, as `b'…'`, and got a complete, empty statement. | It takes bytes for a reference and an account. | `interfaces.py` |
| A data folder that existed, such as a copy from a backup, stayed open to every user. | It is closed as a replica's is. | `interfaces.py` |

A later reading of the gateway found one more. With both ledgers silent and no archive of the source, the destination's archive was believed, though it may hold a forgery. The destination must now say that the lane is not frozen.

## Open, and not reproduced

- **An account with two addresses.** The index knows only the names in `network.toml`. So on a successor, and in a database that accepts several spellings, a complete statement of one address lacks the messages of the others, and so does a webhook's `account`. The archive would have to ask its ledger which account an address stands for.
- **A new archive of a database that has received nothing** cannot tell pruned steps from idle ones, since an agent stores neither. Sends that outlive their steps then get a later time, and no gap. Assuming a gap would give one to every new network, so the agent must say how far it has pruned.
- **Outcomes after a forgery.** A true message that was applied behind a forged one keeps that receipt, whose head covers the forgery. The archive compares whole frontiers, so it never takes that receipt, or any later one of the lane. Those rows stay `pending` unless a refusal comes back. It could compare that run leaf by leaf.
- **An old copy of a store** keeps its id. If the ledger has pruned what the copy lacks, later rows get other positions, and the original's cursor skips some. The statement shows the gap, but not those rows.
- **A fork of the archive's own ledger** that changes only outcomes goes unnoticed if the archive reads on into the surviving branch before the recovery. No event withdraws an abandoned credit.
- **A database's send that waits** is debited, and is no message yet, so no statement has it. A credit that waits in `unposted` is listed and posted as delivered.

## Assets without a home

No loss was found. Every use of `home` in the host, the agent, the chain's deployment, successions and the audit treats such an asset as one whose home is elsewhere. The exception is retirement, which is the stricter for it. The column's migration is in this release's new step, so every earlier database gets it.
