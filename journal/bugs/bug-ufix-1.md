# ufix-1: send ids were used again after a restore that lost no step

**How it showed.** The agent was down while 50 salaries were sent, and the database was then restored. None arrived, and 48 of their ids read `delivered`.

**Who found it.** An outside check of recent fixes.

**Cause.** No era begins, so the offset of [sql-5](bug-sql-5.md) stayed.

**Fix.** The first step in any copy skips 10⁸ ids. It does so last, since no rollback undoes that, and a step that fails is repeated many times.

**Test.** `ufix_1_ids_reused_without_a_lost_step.py`.

**Cost and limits.** Each failover leaves such a gap too, since nothing tells a complete copy from another. Ids are still used again if more than 10⁸ were drawn without a step, or if the copy is [not noticed](bug-sql-7.md).
