# A second review of new keys and leaving

The reviewer wrote none of the code. It read key revisions, closing and leaving, address records, the SQL's three fixes of losses, block fuel, the pacer, the fetching of archives and `/v1/batches`.
Only revisions were also run, on debug builds with four or five validators and reference ledgers. A case is an argument of `testing/regressions/governors/revision_and_recovery.py`.

It found no way for governors or validators alone to take a ledger, and none for a retired key to freeze, confirm or end anything where its revision is known. No finding needs other signed bytes.

## Findings

| finding | shown by | state |
| --- | --- | --- |
| If all of a ledger's keys changed, a relayer could retire them before it had told the ledger. Nobody could tell it afterwards, and its lanes stood. | `unheard`, in one run of two, and twice by accident | fixed: a node with a next key searches. Its lanes can wait for the back-off of 16 s |
| A revision of governors that was proposed before a recovery voided that recovery. Each validator that restarted then signed nothing for the ledger. | `overtaken` | fixed in `committee propose` and `approve`, unless the ledger is silent or its recovery takes effect after the last approval |
| After a revision, `verify` said that each new receipt of a gateway proves nothing. | `receipt` | fixed where the folder has seen the revision |
| The Python client refused a fork that was recorded before a revision. | `frozen` | fixed |
| A snapshot kept the certificate of retired keys, so one replica could not restore the others. | `lone` | fixed. An older backup must be restored on f + 1 replicas |
| A replica whose state was older than its revision let a retired key read. | reading | fixed, without a test |
| One lying replica or gateway with a quorum's retired keys can have a fork listed that no ledger has recorded. Nothing says that the keys are retired. No lane freezes. | reading | **open** |
| `limits close` took the outcomes of a lane that awaited an adoption for certain. | reading | fixed |
| `resolve(ID, true, SEQUENCE)` takes any number that it does not know for a pruned payment. After a mistyped one, that payment is debited twice. | reading | **open** |

## What held

- `drain`: 7,230 recorded transfers through two revisions, with 16 kills and pauses. The balances matched, and the audit was clean.
- `frozen`: 2,559 recorded transfers through a fork, a revision and a recovery.
- `disaster`, `private`, `anchor` and `moved`.

`answers/every_answer.py revised` failed its first run: for a minute `status` could not tell that a message was never sent. The machine's load was near 800, but the cause is not proved.
It passed the next two. Two runs of `anchor` failed by mistakes in its set-up.
`receipt` first expected the exit code 0, which `verify` does not give for a send whose outcome is not shown. It now reads the verdict.

## Changed checks

`governors/flooded_history.py` keeps its assertions, and now reaches them only through fetched archives, so no longer through a replica's first one.
`answers/oracle.py` holds `/v1/batches` to the truth of `/v1/transactions`. It lists `keys list` among the commands that tell nothing of a ledger's state, so it does not check that answer.
