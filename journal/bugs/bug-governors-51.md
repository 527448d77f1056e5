# governors-51: a lane stood after the runbook if the backup was older than its source's recovery

**How it showed.** A tester of the restore followed the runbook with such a backup. The lane from the other ledger did not move.

**Cause.** The restored ledger had lost its adoption of that recovery, and no step repeated it.

**Fix.** Both runbooks have the step, and `recovery reconcile` names each missing adoption with its command (`unadopted` in JSON).

**Test.** `governors/lost_adoption.py`.

**Cost.** None.
