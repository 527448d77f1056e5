# One lowered share of disk deadlocks two honest ledgers

**Open.** Nothing is lost, and raising the share again ends it.

**How it showed.** A check of limit orders raised a lane's share while its destination was down, let 20,000 transfers queue and expire, and lowered the share again. Both lanes then paused for `unacknowledged_refunds`. It ran with `lane_limit = 1000`. With the default it needs a backlog of over 128 million.

**Cause.** `Host::pause` stops an inbound lane while the outbound one holds over twice its limit. The proof that two ledgers never both do so assumes that a lane is within its limit, and an order can lower the limit below what the lane holds.

**Why it is open.** No fix was built. The two that would work, counting only refusals or keeping the larger limit until the lane is below the new one, both change which deliveries a block executes, and need a new field in the state. Replicas of two releases would then disagree, so either belongs with a switch of rules. A check in the command would miss a backlog that grows while the order is being signed.

**Test.** `one_lowered_share_of_disk_does_not_deadlock_two_lanes`, expected to fail.
