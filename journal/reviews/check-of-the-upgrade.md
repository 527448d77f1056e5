# A check of the upgrade, standby agents and the journal

**It found nine bugs. Four broke the upgrade from `42474383`, and two could end a ledger at its next restore.** It ran the unchanged programs of `0fe20c73`. Each find has a script, which passes without its trigger. [The table](../bugs/open-bugs.md) has their present states.

## Finds

| id | what happened | runs |
| --- | --- | --- |
| upgrade-1 | The upgrade stopped every PostgreSQL ledger, since schema 22 had been changed in place. | 2 of 2 |
| upgrade-2 | It made every archive "damaged", and voided every saved cursor. | 2 of 2 |
| upgrade-3 | While releases were mixed no statement worked, and a new archive read nothing from an old ledger. | 2 of 2 |
| upgrade-4 | A pay-out's row in `tidewater.received` had an ordinary payment's id. | 3 of 3 |
| upgrade-5 | A local server with a self-signed certificate was refused. | 3 of 3 |
| upgrade-6 | One failed sync of the journal voided every later step, unnoticed. | 2 of 2 |
| upgrade-7 | After a journal was lost, nothing said that every backup was useless. | 2 of 2 |
| upgrade-8 | An agent of `42474383` could not take over from a new one, and blamed the connector. | 2 of 2 |
| upgrade-9 | A standby that had missed a change of keys could never take over, and called the store damaged. | 4 of 4 |

## What held

- Replicas, sealers, validators and the relayer were upgraded one at a time, in random order. That was one run with 61 payments, and the balances were exact.
- Two agents and a synchronous standby met kills, pauses, failovers, killed replays and changes of keys, in nine runs with about 100,000 sends. Keys, ids, listeners, statements, the webhook and the totals were right.
- The SQLite example was replayed three times under load and then succeeded, in two runs that were exact to the cent.
- Eight upgrades of `2fe935e7` and 15 restores met power cuts and failed syncs. A mirror survived a failed sync in 6 of 6 runs.

## Leads

- A replay was not tried with PostgreSQL itself on the model of a disk.
- A repeated `upgrade` hangs on "postmaster.pid already exists" while the killed server is an unreaped zombie. With a parent that reaps, 15 of 15 passed.
- `hostaddr` without `host` fails under `verify-ca`.
- A standby that had missed a change of keys once logged an error that ended like the advice to remove its `last_signed`.
