# A replay fails until the restored server has a standby (open)

**Found by** the check of the operator's tools at `42474383`. Its id is ops-12.

**How it showed.** With a synchronous standby in the backup's settings, the agent printed no command, and the replay failed with "it gave no reply in 30 s".

**Cause.** `Open` waits for the standby, and comes before the restore check.

**Fix to try.** Put the standby into the runbook's first step, and give the replay the agent's reason.

**Test.** None is in the project.
