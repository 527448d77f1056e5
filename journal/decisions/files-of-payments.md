# A file of payments

**The problem.** Nothing read a payroll. A bank had to parse its own file, could not tell a repeated set from a new one in SQL, and on a reference ledger had to keep its own journal of signed transactions. The worst outcome is a row that is paid twice.

## What identifies a row

| key | why not |
| --- | --- |
| The file's hash, and the line | A file that is saved again, or has one row mended, pays every row again. |
| The row's contents | Next month's equal salary is never paid. |
| The file's name, and the line | A copy, or an inserted row, pays again. |
| **An id that the payer gives** | Chosen. It is the key that SQL has already. |

A spreadsheet turns `007` into `7`, which would be a new key. So an id in CSV begins with a letter.

## A database

The rows go to `pay_many` in sets of 5,000. Its answer does not mark a repeat, but a send's `sent_at` is the start of the statement that made it. So a row is new exactly if that equals this statement's own time, also when two runs race. The schema needed no change.

At first every error of a row was `failed`. But a shut gate, a missing privilege and an invalid request are all reported without the key's history, so that row may have been paid. They are now `pending` or `unknown`.

## A reference ledger

- **The journal belongs to the account, not to the file.** With one for each file, `may (1).csv` would pay again. A file in another folder still would, so a missing journal is an error unless `--start-journal` is given. The cost is that each run reads the whole journal.
- **A row is signed again only on a receipt**: its transaction has failed, or another has used the nonce. A pruned record, or a refusal without a receipt, leaves the row `unknown` for good.
- **Final outcomes are journalled**, since a ledger may prune them after ten minutes.
- **A transaction has a deadline.** A killed run can leave one that was signed and never sent. If the payer then removes a row, sending it again would pay that row, and dropping it might pay the others twice. The command waits for the deadline instead, after which the same bytes only fetch a receipt.
- **A transaction has 500 rows**, which fit the smallest window with the longest references. The price is that a lack of funds fails up to 500 rows together.

- **The ledger counts the batches.** Last night's copy of the journal, or a second machine's, paid a file again. Now each batch begins with a claim: a transaction that fails, under the nonce 18 × 10¹⁸ plus the batch's number. A journal that is behind finds its next number used, also after pruning. It costs one more block for each run, and one gap in the account's nonces.
  The account's ordinary nonce cannot tell a lost batch from any other payment. The archive has no ids, may have a gap, and cannot stop two machines at once. With the rows under such high nonces too, their gaps could retire the one below them, and with it all the account's ordinary nonces.
  A run that is killed just as its claim leaves, and is repeated only after the ledger has pruned it, is refused like an old copy.

Nonces that are derived from the ids would need no journal, but each would open a gap, and an account has only 16,384.

## Measured

100,000 rows, paid and reported, with a debug build. The command and a network of two ledgers shared four cores, on a machine with a load average of about 200. The goal is 10 s.

| from and to | three payrolls | the command's processor time | a repeat |
| --- | --- | --- | --- |
| reference ledgers of four replicas | 3.6, 3.9 and 4.2 s | 1.3 to 1.7 s | 1.4 s |
| databases, with a checkpoint every 50 ms | 5.0, 5.2 and 5.1 s | 0.8 s | 6.7 s |
| databases, every 200 ms | 10.6, 10.5 and 10.2 s, **a miss** | 0.9 s | 6.2 s |
| the same, when each poll read every open row | 15.1, 13.2 and 9.3 s | 0.8 to 1.0 s | 7.2 s |

The reference ledgers had 200 ms too. Optimised nodes did not change the miss (10.4 to 10.6 s), so the lane's pace for each checkpoint sets it. A poll now stops at the first set that has an open row. The load differed between those runs, so that gain is not proved.

On each kind, a payroll of 100,000 rows was killed at twelve random moments and repeated, and the payees got exactly its sum. Six more runs were killed as their journal's page appeared. Five had sent nothing. Two were repeated at once, two after other payments had taken their nonces, and two with a row removed. Each row was paid once. So it was when the source's database, or all of its replicas, were killed during a run.
`testing/regressions/files/pays_once.py` does the like with 1,200 rows.

## ISO 20022

`quick-xml` reads pain.001 as a stream, since 100,000 transfers are tens of megabytes. The reader takes the few elements that decide a payment by their paths, so one reader serves each version from 3 on. It does not validate against the schema.

The key is `EndToEndId`. With `MsgId` in the key, a file that is exported again would pay twice. The price is that an id which is used again for an equal payment is reported as a repeat, and is not paid. That first exited with 0, so a scheduled job would have paid nobody and noticed nothing. It exits with 4 now, in either format. The pain.002 still says `ACCC`: `RJCT` would invite a second payment after each crash.
A transfer without an id was first keyed by `MsgId` and its place in the file. A transfer that was added at the top would then have paid the last one twice, so the count was then made for each creditor's account. That still paid again under a new `MsgId`. The execution date in its place would fail on an export of the next day, and would hold back a second payment of the same day. So a file with such a transfer is refused.

A later `ReqdExctnDt` refuses the file, because nothing here can hold a payment back.

Checked by hand, with nothing of theirs kept here: files of versions 3, 9, 10 and 11 from `sepaxml` were paid between two databases. Each report passed ISO's schema of pain.002.001.10 in `lxml`, and `pyiso20022` read the same statuses from it. One of 100,000 transfers took 11.4 s with checkpoints of 200 ms, and its report passed the schema. Ten million nested elements were refused in 0.2 s, and 129 MiB in 0.4 s.
