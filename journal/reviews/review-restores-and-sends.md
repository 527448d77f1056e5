# Review: backups, restores, SQL sends and statements

A model that had not written this code read it, and then followed the documents on real processes. The promises are P101 to P113 of [the list](../../testing/promises.md).
The networks had two ledgers and four validators. They were debug builds of several commits, on three cores of an overloaded machine, so no time here is a measurement.

## What failed

| find | script | outcome |
| --- | --- | --- |
| `restore` said "has lost nothing" while a payment with a receipt was in no store. An old data folder had been moved back, and a rename keeps its seal valid. | `folder_moved_back.py` | Fixed: a file beside the key names the folder. |
| A backup whose history file was cut short was restored to height 21 of 41 without a word. It looked like a crash. | `incomplete_backup.py` | Fixed: a backup records its height. |
| The guide's `debit` function ignored the asset, so 100 EUR paid for 100 GBP. | `documented_debit.py` | Fixed. |
| An upgrade removed a check that the owner had added to `ledger_private.debit`, and a frozen account paid. | | Fixed: the upgrade stops. |
| `select (f()).*` pays twice if `f` gives `ledger.pay` a random key. `488b43de` refused it. | `example_pay_expanded.py` | **Open.** `ledger.pay` declares a batch, so that existing batches keep working. |
| An unclosed quote in a statement's ignored column hid two payments of three. An amount of `1.000` was debited as 1.00 EUR, or as 1 JPY. | `misread_statement.py` | Fixed: both are refused. |
| The guide said that an agent goes on by itself after its only standby is promoted. It stops, for lack of a second copy. | | The guide has the missing step. |
| `recovery adopt` exits with 0 when its only source is silent and nothing is signed. Our own script went on with a dead lane. | `adopt_signs_nothing.py` | **Open.** Callers may rely on that status, so a script must read `stage` in the JSON. |
| With `up --replicas 1`, no validator's `/readyz` succeeds while the network is idle. `488b43de` does the same. | | **Open.** Payments work. We did not find the cause. |

Four more were found only by reading, and their authors fixed them. A mirror's folder lost any other files in it. An unreadable newer copy could be overwritten by an older one.
A backup from before the agent's first step was not fenced. The default `keep_bytes` shrank at a restart on a full disk.

## What held

| tried | result |
| --- | --- |
| Eight backups a run under recorded load, with nodes killed and paused, and both commands killed half-way. Then one or two stores survived, in four runs. | No order was needed, and every balance equalled the record. In the largest run, of 29,343 transfers and 53 faults, the stores pruned during the backups. |
| The same with no store left, in five runs, two of them with a backup older than the retention. Two others had only two backups. | `restore` said "Cannot tell", and after the recovery the ledgers added up to genesis. |
| Four hosts from `init`, of which two, and then three, lost their data. | The verdicts were right, and so were the books. |
| Each file of a backup deleted, emptied, halved or altered; another ledger's or network's backup. | It was refused, or restored in full, apart from the find above. |
| A database destroyed under load, and brought back from a base backup and `pg_receivewal`. | Each confirmed send kept its id, and was debited and credited once. |
| An application that went on spending through a restore from a base backup, copied files or a dump, with the agent killed after each step. | None of its sends was accepted, and all 2,400 lost payments were debited. |
| `VACUUM FULL`, `VACUUM FREEZE`, `REINDEX` and a crash with no agent; `chmod` with an idle agent. | The first four left sends open, and the last refused them for a second. |
| `tidewater.pay` under `.*`, `BETWEEN`, a filter, a stable function, an exception block, a held cursor and savepoints, and from the wrong roles. | No call sent twice, or without a debit. |
| Six sessions that shared keys under three spellings and three isolation levels, with rollbacks and pruning. | Each of 199 keys had one id and one debit, and no account was overdrawn. |
| A schema-19 database with pruned, sent and waiting sends, upgraded. | Keys and balances were exact. |
| Four copies of a replica's or validator's folder put back under load, after eight crashes of a whole ledger and committee. | Each copy was recognised, no crash was taken for one, and the books were exact. |
| A single replica under load lost its mirror, and then twice its own folder. | It went on each time, and all 3,288 transfers were in the books. |
| `database/soak.py` for 60 s. | It passed. |
| 66 generated variants of a statement. | 42 were read correctly, and 24 were refused with an error. |

After the fixes we repeated the runs with no store left (16,374 transfers), with four hosts and with copied folders, and the soak. The first two were now on private networks. All held.

## Runs that misled us

- After one recovery two accounts differed from the record by 76.84 EUR. The load's seed showed that this was one transaction of the payer that had got no receipt, and so is not in the record. It had been delivered before the loss, and was debited once.
- A run with `keep_bytes = 0` pruned nothing, since it filled no segment. The script now sends large notices too.
- `up` failed to start a PostgreSQL network three times, at a load average near 200. We did not keep its output. It did not recur in later runs, most of which had their data in memory.

## Changed checks

We read the changes to existing tests that came with statements, the second copy, `keep_bytes`, seals, the small fixes and the stages of CI.
`send_star_random_key.py` could no longer fail, since a double send now debits twice, and it was mended. No expected failure now shows a loss beyond `keep_bytes`.
The test of ledger-35 now expects the ledger to go on after an order, where it had expected that unaided. The others are as strict as before.

## Not tried

Power loss, two conflicting backups, a ledger that joined later, a store that has outgrown a `keep_bytes` above 0, and pay-outs after a restore.
