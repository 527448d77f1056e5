# What we know of the open bugs that the first fixes left or caused

The README's [known issues](../../README.md#known-issues) say what each costs a user. This page keeps the causes, and the fixes that are left to try. None of those has been built.

| entries | found by | cause | fix to try |
| --- | --- | --- | --- |
| governors-74 | A tester of the upgrade | A restore's order had another layout in `3dea7f5b`, and a replica takes a block that it cannot decode for damage. `governors/upgrade_after_a_restore.py` shows it with the earlier program, and `a_restores_order_of_the_earlier_layout_can_be_decoded` shows its cause in CI. | Decode the earlier layout as a submission that is never valid. |
| governors-110, governors-111 | A tester of the fix of [governors-96](bug-governors-96.md), which does not reach them | A validator asks its peers for changes only while it is deciding one. A relayer's chain begins at genesis at each start, and it asks only the deciding committee for a change that no ledger has. The second was seen once. | Let a validator also ask its own chain's members while a source is off that chain. Ask the newest known members for old changes too. |
| promises-29 | The check of the promises | By reading, the agent makes a binary search in its store for each receipt, and a gateway's lookups then all pass their deadline together. | Refuse the lookups that cannot end in time, or keep an index of deliveries. |
| promises-30 | The check of the promises | The command learns of the newcomer only after it has built its list of ledgers. | Begin the command again with the later register. |
| known-18 (what remains) | The project's own guide | A step's record holds its refused messages too. Deleting it kept a restore of their source from being adopted ([database-49](bug-database-49.md)). | Delete only records without an accepted transfer, and let a lane's comparison treat a missing delivery as pruned. |
| clients-81, governors-92, governors-93 (what remains) | A tester of the clients | A client looks for a restore only once it has seen the source's new era, so that a receipt needs no source. A ledger keeps no record of a closed claim, or of a transaction that it has lost. [Details](bug-clients-80.md). | Ask the source for its era with every receipt, at the cost of that independence. Record how each claim was closed. |
| database-52 (what remains) | A tester of the clients | `connector.proto` lets the owner delete a released record at any time. Only PostgreSQL's `prune` reads the agent's [record of a hold](bug-database-52.md). | Give `CommitRequest` the first held block. |
| database-56 (what remains) | A tester of the clients, by reading | A replay rebuilds a step's returns, so the agent [cannot spread them](bug-database-56.md) over several steps. | Store a limit on returns in each step's input, and the rest in the snapshot. |
| promises-27 | The check of the promises | `may_become_valid` calls a refusal final once the deadline has passed. The transaction can then never be accepted, but it can become valid, and a valid late one fails in a block and uses its nonce. | Letting it fail for its deadline at once would cover ledgers and assets, but not accounts, and would turn the error for a mistyped name into a used nonce. An exact rule needs the time at which each account, ledger and asset was added. |
| agent-3 (what remains) | The fix's own tests | A restored ledger learns of its lost payments from their destination's blocks. Without a hold, or above its limit, those are pruned after the retention. | None is automatic: [no finite disk keeps them all](bug-agent-3.md). A hold by default would only move the limit. |
| governors-72 (what remains) | The fix's author | A lost pay-out is in no other ledger's records, so nothing ties its payee's debt to the claim. | Let a pay-out name the lost account whose debt it takes, which changes the signed order: see [the entry](bug-governors-72.md#what-remains). |
| governors-83 (what remains) | The fix's author | A `LostTransfer` does not say whether its era was named or assumed. | Add that to the signed order, and to the ledger's list of debits: see [the entry](bug-governors-83.md#what-remains). |
| governors-50 (what remains) | The fix's author | The source keeps 65,536 debited transfers for each lane. A source that is restored again, from the same backup or an older one, reads its destination's blocks, in which a claim is no delivery. | Page the list out of the state. Let the destination serve its `lost_credit` claims as a statement. |
| users-5, users-9 (what remains) | The fixes' author | A lane may queue 2,048 s of its byte budget, of which ten minutes are already 2.4 GB, and [320 s of a raised fuel budget](bug-users-9.md). | Let governors set each lane's backlog apart from its rate. |
| users-8, known-19 (what remains) | A review of what users can send, and a reading of this journal | See [users-8](bug-users-8.md#why-no-rule-of-admission-mends-the-rest) and [known-19](bug-known-19-ledger.md). | The same entries. |

## Which open bugs have a test

`git grep -e 'fails with:' -e should_panic` finds the tests that are expected to fail. The script of a find such as ops-8 is `testing/regressions/ops/ops_8_*.py`.

These scripts declare no test yet, because they hang on a race, a quick machine or a mount namespace, repeat another, or have not run twice: api-1, api-12, api-16, api-17, core-3, core-5, core-7, lead-1, lead-3, lead-4, lead-10, lead-12, lead-18, ops-7, ops-14, record-1, record-3, record-5, record-6, record-8, sql-3, sql-9, sql-14, sql-15, store-4, store-6, store-9, store-10.

- core-5 passes too. Its forced pause did not cause the delay, although the code still charges wall time.
- core-7 passed in its one run, under rules 1, with a dispute that froze the lane.

A known issue with neither a mark nor one of these scripts has no test.

## The rest

Smaller things that were noticed and not mended:

- A gateway's handlers are bounded by count and not by bytes, and a listed key is not charged for the read buffers that it pins.
- Only the lanes' state has a type that proves a quorum's fresh word.
- With one replica stopped and another backfilling behind a slow link, some question of `every_answer.py` went unanswered for over 55 s in two runs. It is not known which, and no case plays that now.
- The simulation's counter of votes in doubt stays at 0.
