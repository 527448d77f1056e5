# One lowered share of disk deadlocks two honest ledgers (open)

**Found by** the check of the core at `42474383`, in 3 of 3 runs with `lane_limit = 1000`. The default needs over 128 million queued messages. Its id is core-3.

**How it showed.** Governors lowered a lane's share while its backlog had expired. Both lanes paused, each for the other's unacknowledged refunds. Raising the share again refunded everything.

**Cause.** `Host::pause` assumes that a lane is within its limit, and an order can lower the limit below what it holds.

**Fix to try.** Count only refusals towards the bound, or keep the larger limit until the lane is below the new one.

**Test.** None is in the project.
