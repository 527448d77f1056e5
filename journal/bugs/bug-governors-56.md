# governors-56: a lost payment under a replaced committee was debited from nobody

**How it showed.** A tester of the restore made a backup, changed the committee, paid, replaced the committee by a recovery, and restored the backup. `recovery reconcile` listed no payment, and the ledgers held 500.00 too much.

**Cause.** The command verified certificates only against genesis, the plan, and the chain from the newest trust anchor.

**Fix.** It also follows the verified changes from genesis, and from each trust anchor that the folder has had. The first fix left out the anchors, and so the committees between two recoveries. The other ledger's recoveries are not trusted, since its governors could name any committee.

**Test.** `governors/lost_under_replaced_committee.py`, also with `--between`, which failed without the anchors.

**Cost.** A few more reads of each ledger.

**What remains.** A folder that lacks an earlier anchor does not know that committee. The command then calls the list incomplete.
If a replaced committee had forged messages, the list has those too, and the command can only warn of it.
