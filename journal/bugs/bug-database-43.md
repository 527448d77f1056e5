# database-43: a confirmed hold did not stop `prune`, and a restore then lost payments

**How it showed.** London's agent had released 600 delivered payments, which were still in its database. `limits hold --from 0` succeeded, the owner pruned, and a restored frankfurt was credited none of them.

**Who found it.** A tester of the clients, who attacked the holds.

**Cause.** `hold` checked only that the source still showed the messages. An agent shows released records until its owner deletes them, and a release is never taken back.

**Fix.** An agent reports how many messages it has released. `hold` refuses a lower number, before the order and again once the source shows the hold, and `held` names it.

**Tests.** `a_hold_is_refused_for_messages_that_the_owner_may_prune_and_has_not_yet`, and `testing/regressions/database/prune_ignores_hold.py`.

**Cost.** As on a reference ledger, no hold can be ordered for a backup that is older than the retention. `BackupSummary` has one more field.

**What failed on the way.** Taking a release back was rejected. Connectors are promised that a released prefix never shrinks, and a `prune` may already be running.
