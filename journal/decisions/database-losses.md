# Three losses of a database

## A declared batch paid twice (clients-41)

`batch => true` exempted a call from the rule of [one new send in a statement](sql-send.md). A function that passed it with a random key still paid twice under `(f()).*`.
Nothing can tell a double evaluation from a loop, so any exemption has that flaw. The argument was never released, and `pay_many` makes any batch, so it is deleted.

**Cost.** A PL/pgSQL loop cannot send twice in one call, and a send cannot depend on the id of another in its statement. About 40 tests made their backlogs with the argument, and now use sets.
`pay_many` now counts as a send only if it has a new one, so a set with its caller's keys survives an expansion, as `pay` does.

## A claim was taken for an equal send

After a restore, the agent matches the backup's waiting sends with the payments that the destination lists. If January's rent waited in the backup, and the destination had applied and pruned it, it was matched with February's equal rent. Nobody was debited for February.
[The review](../reviews/review-sets-windows-and-drains.md) found that for exported claims. The cause is wider: a proved payment with the same body matched too, and a refused one would have refunded a delivered send.

| option | result |
| --- | --- |
| Give a claim its body's digest | It changes signed orders, and two rents can have the same body. |
| Work out a waiting send's number from its place in the queue | Refunds, late commits and returned sends shift the numbers, and no record shows the last. |
| One convention for all statements | It is exact only if the operators list the pruned send, which nothing can check. |
| Match nothing, as for a line without `may_be_waiting` | If the two are one payment, its sender is debited twice. |
| **Match nothing, and tie the debit to the doubt** | Chosen. |

The rule applies if a list is incomplete and lacks the lane's first lost number, because a destination prunes a prefix. The database then refuses to debit a lost payment while an equal send is in doubt, and `resolve` asks for the number under which that send was credited.
Pairing each doubt with one payment would be wrong, since equal sends need not be listed in their order. The number identifies the payment whatever the order.

**Cost.** If the first lost message was a notice or a refund, which no statement names, every waiting send of an incomplete lane is in doubt although its list may be whole. That takes the owner's time, and no money.
`claim_beside_a_pruned_send.py` showed 500 EUR made on the earlier code. The SQLite example has no way to resolve a doubt, and debits each lost payment at once.

## A renamed asset

A recovery can give an asset's name to another, and add the first again as `TIN-2`. A database's balances, waiting sends and keys have only the name, so they then stood for the other asset.

| option | result |
| --- | --- |
| Tell the connector to rename | Every owner needs one more function, which must rewrite whole tables within a step. An application that says `TIN` then pays in the other asset, and a repeated key no longer matches. |
| Refuse both names until the owner has renamed | It is safe, but it stops the asset, and has the same faults afterwards. |
| **The agent translates** | Chosen. A name that a ledger has held stays with that asset's successor, and the newcomer is `TIN#2`. No connector changes. |

**Cost.** That ledger's names differ from the network's for good, so its operators write `TIN-2` in commands and `TIN` in SQL.
