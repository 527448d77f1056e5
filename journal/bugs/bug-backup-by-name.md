# `backup --ledger` does not know a joined ledger's name (open)

**How it showed.** Three walks of [an outside check of the runbooks](../reviews/runbook-check.md) ended with "there is no ledger", for one that had joined and was running.

**Cause.** The error lists only the founders, so the name is probably looked up in the genesis alone. That was not confirmed, and no fix was attempted, for lack of time.

**Script.** `testing/regressions/record/backup_of_a_joined_ledger.py`.
