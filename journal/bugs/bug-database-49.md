# database-49: after a quota had deleted a step's record, its source's restore could not be adopted

**How it showed.** `recovery adopt` failed with "a block lacks its delivery" until the destination's owner pruned everything. `reconcile` left out a lost payment of that step.

**Who found it.** A tester of the fix of [known-18](bug-known-18.md), which had caused it.

**Cause.** The quota deleted a step's deliveries and kept its header. A restore compares every block that has a header with its deliveries.

**Fix.** That part of the fix is undone: the quota deletes rows of `received`, and no record.

**Tests.** `a_source_over_its_quota_loses_its_oldest_refused_messages_and_nothing_else` now requires every record to stay. `database/quota_then_restore.py` failed before, and is too long for CI.

**Cost.** One copy of each refused message stays until the owner prunes, so known-18 is open again, with an expected failure. A full disk loses no money, and a missing record could.

**What failed on the way.** Nothing else was built. [The open bugs](open-bugs.md) list the fix that is left to try.

**Since then** [a restore abandons no step](../decisions/one-history.md), and the tests that needed one to do so have gone.
