# A distant replica of a large ledger never catches up

**How it showed.** A benchmark with six million accounts wiped a replica that was 110 ms from its peers. It received 900 MB in 135 s, stayed at height 0, and logged nothing.

**Cause.** A snapshot lived for 40 s, and 293 MB took 50 s at that distance. A failed attempt kept nothing. The blocks after the snapshot were pruned on the same schedule, so a faster download alone would only have moved the limit.

**Fix.** A request for a chunk leases the snapshot, and the blocks and messages after it, until the peer's status shows that it has caught up. A download that times out is resumed. Progress and failed attempts are logged. See [the decision](../decisions/state-sync-leases.md).

**Cost.** For each peer, a replica may hold one more snapshot on disk, and history for 10 minutes plus the snapshot's length at 4 Mbit/s: 82 minutes at 2 GiB. The snapshot's file is already unlinked, so `du` does not show it. No format or message changed. A peer of the last release gives no lease.

**Rerun.** The benchmark was repeated only at a smaller size: a snapshot of 68 MB, 500 ms from the peers, under 6,000 payments a second. The download took 57 s, the replica voted after 81 s, and the audit was clean. Without the fix it had not caught up when the run ended after 124 s. Each ran once. Neither 2 GiB at 110 ms nor 293 MB at 25 Mbit/s was run.

**Tests.** The store's `leases` tests. `a_wiped_replica_catches_up_although_its_state_sync_outlasts_the_retention` also passes without the lease, because its two snapshots outlive its download. So no test in CI shows that a replica uses the lease.
