# `backup --ledger` did not know a joined ledger's name

**How it showed.** Three walks of [an outside check of the runbooks](../reviews/runbook-check.md) ended with "there is no ledger", for one that had joined and was running.

**Cause.** `backup` and `restore` must work offline, and so knew only the names in the network file.

**Fix.** They read the admissions that the host's replicas have stored. A ledger whose data is gone still needs its number.

**Test.** `testing/regressions/record/backup_of_a_joined_ledger.py`.

**Cost.** None.
