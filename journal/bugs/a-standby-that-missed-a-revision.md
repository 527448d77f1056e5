# A standby agent that had missed a revision called the store damaged

**Found by** the check of the operator's tools at `42474383`. The standby had its next key, and was down during the revision. The active agent was then lost.

**How it showed.** At every start it exited: a record "is damaged, or was written with another key".

**Cause.** A standby learnt of a revision only from an active agent. Its saved ring called the old key current, and a bad record ended the process before it had asked anybody.

**Fix.** While there is a next key, a bad record starts a search for revisions, and the agent tries again. Searching at every start would have delayed each node that has a next key.

**Still open.** By reading, `replay` on that machine calls a later backup damaged until the agent has run once.

**Test.** `testing/regressions/revisions/standby_that_missed_it.py`.
