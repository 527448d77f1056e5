# governors-56: a lost payment under a replaced committee was debited from nobody

**How it showed.** A tester of the restore made a backup, changed the committee, paid, replaced the committee by a recovery, and restored the backup. `recovery reconcile` listed no payment, and the ledgers held 500.00 too much.

**Cause.** The command verified certificates only against genesis, the plan, and the chain from the newest trust anchor.

**Fix.** It also follows the verified changes from genesis. The other ledger's recoveries are not trusted, since its governors could name any committee.

**Test.** `governors/lost_under_replaced_committee.py`.

**Cost.** A few more reads of each ledger.

**What remains.** A ledger shows only its newest recovery. So the committees between two recoveries that each replaced the committee are unknown, and their payments are not listed. The command then calls the list incomplete, and a statement or `limits debit` names them.
`governors/lost_under_replaced_committee.py --between` is marked as expected to fail. The fix left to try is to keep the earlier trust anchors, and to follow the chain from each.
If a replaced committee had forged messages, the list has those too, and the command can only warn of it.
