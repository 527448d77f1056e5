# A reading of the fixes of databases, moves and the journal

**It found nine bugs, and no lost or repeated payment.** A check that had no part in writing them read the changes, and ran the programs. The first six were run, and the last three are by reading. [The table](../bugs/open-bugs.md) has their present states.

## Finds

| id | what happened |
| --- | --- |
| fix-b-1 | An owner could no longer close an account that kept sending. The fix of db-1 caused it. |
| fix-b-2 | After an agent's restart, `health` again missed sends that queued. |
| fix-b-3 | A move beside a dead ledger still ended every database. |
| fix-b-4 | A replay as root left a lock that the agent could not open. The fix of review-2 caused it. |
| fix-b-5 | An `@` in a URL's query led to another server, and the error showed the password. |
| fix-b-6 | The page on upgrades lacked the step for schema 23. |
| fix-b-7 | A replay past a damaged step counts spare shares only by bytes. |
| fix-b-8 | Segments that are deleted under a running agent look pruned. |
| fix-b-9 | A successor that `42474383` made has no digest of its opening file. |

## What held

- 17,816 sends met killed backends, agents and servers. No id was given twice, no durable send was lost, and the money added up.
- Real databases of `42474383` upgraded, also from a dump. A backup of schema 22 replayed a journal of both releases.
- Two databases and a chain were moved, as were four replicas after a power cut under load, and a network during its upgrade.

## Checks that had become weaker

- `hostile_application.rs` no longer showed that a payment passes the owner's lock of its account. It does again, for the weaker lock `for no key update`.
- The simulation of restores now counts a backup with its own mark as a rollback. [The decision](../decisions/moving-an-agent.md) says why: it has the bytes of a move.
- No test shows that a slow store still bounds the count of sends, and late sends had no test from end to end.
