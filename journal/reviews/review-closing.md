# A reading of the close of a day

A review that had no part in writing them read `positions --day`, `verify --day`, `settle` and `return` at `36d4052c`, against P393 to P399, which are in [their patch](../../experiments/closing-and-files.patch). It also read `9ef89709`.

## Fixed

| what was wrong | test |
| --- | --- |
| A settlement or return went twice if another program used a later nonce while its transaction waited. Two commands at once were enough. They now take the [lowest unused nonce](../decisions/cut-off.md#settlements-and-returns). | `settling.py`, which fails without the fix |
| The key of a database's call counted the peer's refused transfers, so two clerks could get two keys. | the same |
| A receipt that says "applied earlier" counted as a refusal, so the transfer was sent again. | a unit test only |
| A frozen lane's day had a figure while its destination was down. The price of the fix is that no day closes while either ledger is silent. | `closing.py`, with a lane that is not frozen |

## Played once, before those fixes

| run | result |
| --- | --- |
| A reference ledger and a database send about 500 transfers a second, of which a tenth are refused. The step is the default, the first cut-off is in Berlin's time, and both ledgers revise their keys on the second day. | Both banks got the same figures, of 24,300 and 27,450 payments. The reference ledger's equalled its clients' sum. The database's clients know a send's time only to a second, and its figures were one of the three sums that this allows. `verify --day` agreed, and named both revisions. |
| The second of those days is read, by a debug build. | 0.21 s, and a file of 2.8 MB. No day of millions was run. By reading, only one part is in memory at a time. |
| A ledger forks and is recovered. | "Not yet" until its archive began anew. Then both banks had the surviving branch's figure, which differed from the one before the fork. |
| Evidence freezes a lane. | "Not yet" for both, and `settle` sent nothing. With the destination stopped, it showed the last bug above. |
| A chain pays and is paid, at a step of one second. | The figures were right. |

## Open

- `verify --day` accepts a file of a branch that was abandoned later, since it asks no ledger.
- For a chain the commands only print the transfer, so nothing stops a second one before the first is final.
- The commands hold every transfer with the reference in memory, and any account can send such transfers.
- `9ef89709` is sound, and stops more archives than its error suggests. If a database has released the last block in which it received anything, a restart of its agent can leave the archive with a block that it could not compare. It then stops at the next recovery, although it was never away.
