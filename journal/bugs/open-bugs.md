# What we know of the open bugs that the first fixes left or caused

The README's [known issues](../../README.md#known-issues) say what each costs a user. This page keeps the causes, and the fixes that are left to try.
The entries that [the index](README.md) marks as open have pages of their own.

| entries | found by | cause | fix to try |
| --- | --- | --- | --- |
| governors-110, governors-111 (under rules 1) | A tester of the fix of [governors-96](bug-governors-96.md), which does not reach them | A validator asks its peers for changes only while it is deciding one. A relayer's chain begins at genesis at each start, and it asks only the deciding committee for a change that no ledger has. The second was seen once. | Let a validator also ask its own chain's members while a source is off that chain. Ask the newest known members for old changes too. |
| wcore-2 | An outside check of the core | Discovery starts from the founders. | See [core-4](bug-core-4.md). |
| promises-29 (what remains) | The check of the promises | By reading, the agent makes a binary search in its store for each old receipt, and a gateway's lookups then all pass their deadline together. | Refuse the lookups that cannot end in time, or keep an index of deliveries. |
| known-18 (what remains) | The project's own guide | A step's record holds its refused messages too. Deleting it kept a restore of their source from being adopted ([database-49](bug-database-49.md)). | Delete only records without an accepted transfer, and let a lane's comparison treat a missing delivery as pruned. |
| governors-93 (what remains) | A tester of the clients | A ledger keeps no record of a transaction that it has lost. [Details](bug-clients-80.md). | None is known. |
| database-56 (what remains) | A tester of the clients, by reading | A replay rebuilds a step's returns, so the agent [cannot spread them](bug-database-56.md) over several steps. | Store a limit on returns in each step's input, and the rest in the snapshot. |
| agent-3 (what remains) | The fix's own tests | A restored ledger learns of its lost payments from their destination's blocks. Without a hold, or above its limit, those are pruned after the retention. | None is automatic: [no finite disk keeps them all](bug-agent-3.md). A hold by default would only move the limit. |
| governors-72 (what remains) | The fix's author | A lost pay-out is in no other ledger's records, so nothing ties its payee's debt to the claim. | Let a pay-out name the lost account whose debt it takes, which changes the signed order: see [the entry](bug-governors-72.md#what-remains). |
| users-5, users-9 (what remains) | The fixes' author | A lane may queue 2,048 s of its byte budget, of which ten minutes are already 2.4 GB, and [320 s of a raised fuel budget](bug-users-9.md). | Let governors set each lane's backlog apart from its rate. |
| users-8, known-19 (what remains) | A review of what users can send, and a reading of this journal | See [users-8](bug-users-8.md#why-no-rule-of-admission-mends-the-rest) and [known-19](bug-known-19-ledger.md). | The same entries. |

## Which open bugs have a test

`git grep -e 'fails with:' -e should_panic` finds the tests that are expected to fail. The script of a find such as ops-10 is `testing/regressions/ops/ops_10_*.py`.

These scripts declare no test yet, because they hang on a race, a quick machine or a mount namespace, repeat another, or have not run twice: api-1, core-3, core-5, lead-10, lead-12, lead-18, ops-14, record-3, record-5, record-8, store-4, store-6, store-9, store-10.

- core-5 passes with and without [its fix](bug-core-5.md), since its forced pause misses the window.

Nor do the scripts of the entries that are marked as open, except that of the checksum. tcore-8 has run only once in its present form. The other two have not run since the last fixes.

A known issue with neither a mark nor one of these scripts has no test.

## The rest

Smaller things that were noticed and not mended:

- A gateway's handlers are bounded by count and not by bytes, and a listed key is not charged for the read buffers that it pins.
- Only the lanes' state has a type that proves a quorum's fresh word.
- By reading, `committee propose --gone` does not see that a restored ledger's waiting lane was never opened, so its governors must close it first.
- With one replica stopped and another backfilling behind a slow link, some question of `every_answer.py` went unanswered for over 55 s in two runs. It is not known which, and no case plays that now.
- The simulation's counter of votes in doubt stays at 0.
