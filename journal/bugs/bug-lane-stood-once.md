# A lane stood after a recovery and a revision of its source (open, seen once)

**How it showed.** In walk 21 of [an outside check of the runbooks](../reviews/runbook-check.md), the database new-york was recovered, london was stopped, new-york's key was revised, the only relayer restarted with an empty disk, and london came back.
Two certified messages to london then waited for 46 s, until the walk gave up. Every validator voted, and the other direction was delivered.

**Cause.** Not known. It did not recur in 28 shorter tries.

**Script.** That check's archive has the logs, in `stalled-lane`, and the shorter play, `x_stall.py`. The walk was `walk.py 21 200 rrp '' leave,recover,restore,restart,rotate,rotate,restore,absent_ledger`.
