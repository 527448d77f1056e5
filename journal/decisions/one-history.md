# One history for each ledger

**A ledger never goes on without a block that it is known to have signed. A restore loses nothing, or is refused.**
This entry has the problem, the options, and the points that had to be settled before the parts were built. Each part has an entry of its own.

## The problem

At `2fe935e7` the README listed 23 ways in which a restore lost money or paid twice, after three rounds of fixing them one at a time. Of the journal's 444 bug entries, 154 mention a restore or a reconciliation.
They have one cause. A ledger was allowed to abandon blocks that it had signed, and then had to decide again without the inputs.

- No peer has the lost order of lanes, the new accounts, the pay-outs, the idempotency keys or the returned sends. So the code guessed: it tried a call at up to three different times, and kept the first success.
- Sequence numbers were used twice, so payments were matched by their content, and every pair of equal payments was a new case.
- The ledger ran while its knowledge was partial. Deferrals, late lists, statements and further restores interleaved with payments.
- Copies were judged by their files' times, and each new backup tool defeated one such guess.

Four of the 23 cannot be fixed under that design, because the information is gone.

## The options

The counts of whole files were measured. Those with "about" are estimates.

| option | lines deleted | lines added | what remains |
| --- | --- | --- | --- |
| Escrow each block with validators or peers | none | about 3,000 | Each signature waits for a round trip and a remote sync, and the escrow can be lost too. |
| Take the peers' records as facts | about 1,000 | about 1,200 | A delivered call loses its writes, keys stay lost, and numbers are still reused. |
| End a ledger that has lost a block | 3,944, and about 1,500 in branches | about 1,100 | Alone, it lets one recovery to a point in time end a database's ledger. |
| Fix each line | none | about 2,500 | Four lines have no fix. |
| **Local second copies, and an ending as the last resort** | those of the third, and about 750 | about 2,900 | One stop of the network. A ledger with only an old backup returns under a new name. |

We chose the last. It removes only about 3% of the code, and its gain is in states that can no longer occur.
TigerBeetle rebuilds a lost replica only from a healthy cluster, and Canton replays a restored participant from a newer log. Our own EVM ledgers never had a restore.

## The invariants

1. Within the fault model, all headers that a ledger signs form one chain.
2. An id names one message, a receipt stays true, a call runs once, and the key of a send that has left pays once.
3. After a restore a ledger signs nothing, or has the state of a twin that had no fault. A database's books and unposted entries add up to its twin's books.
4. Each asset's balances, suspense accounts and value in flight add up to genesis, with a successor in place of an ended ledger.
5. A signed block can vanish only by a false word of its operator or a rollback beyond the fault model, and only if no validator that answers has seen it or a later one.

## The points that were open

| point | decision | reason |
| --- | --- | --- |
| A ledger with only an old backup loses its name and its contracts' state. Before, it went on, inexactly. | Accepted. | An inexact ledger pays twice in silence. An ending is visible, and every cent that it cannot explain is shown. Two failure domains make it rare. |
| One machine held a whole network, and only its backups remain. | They found a new network, with a new id. | Validators without their logs could sign a second checkpoint for a height, and be named although they are honest. An old certificate could deliver a payment whose debit the backup lacks. A new era would need both of those proved again. A new id voids every old signature by itself. |
| A journal's reach is finite: 8 GiB last under an hour at full load. | The journal is pruned only up to a backup that its owner names, and `health` warns long before the disk is full. | A bound by size would fail exactly when it is needed, and in silence. Owners already treat an archive of the WAL this way. |
| Governors who retire their keys can call lost blocks a thief's. | The recovery of a fork stays, and still passes the restore check. | Governors can already order a recovery, so this gives them no new power. Each peer's governors must adopt it, `recovery examine` shows them the messages that it disowns, and caps bound the value. |
| A snapshot of a server's memory keeps its start time, so the gate stays open. | The agent shuts the gate as soon as it sees that the store is behind. The replay stops at a conflicting id or key and names it, and the owner may cancel the waiting send. | A send that was accepted in that moment has not left, so cancelling it loses nothing. |
| A connector on a socket shows no restart. | The interface gets an optional identity of the server and of its run. | A connector without it works as before, and cannot be brought forward. |
| An old primary comes back, and is behind the journal. | A replay starts only on the owner's command, for one named server. | An automatic replay would open both servers, and a balance could be spent on each. |
