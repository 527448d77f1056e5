# One intact replica could not restore the others (ledger-5, promises-4)

**How it showed.** An independent review of the replica restored three replicas from a backup that was older than the retention. They never caught up, although the fourth
had everything. A check from outside saw the same with three empty disks on real processes, where `health` then called the data lost.

**Cause.** No header commits to a snapshot, so a state sync needed f + 1 peers that offer the same one.

**Fix.** Each replica signs the manifests of its snapshots, under the tag `tidewater/snapshot/1`, and sends the signatures with its status. It stores f + 1 of them beside
the snapshot, as its *certificate*, which stands for f + 1 offers. A replica uses a certificate only if it does not vote, has made no progress for 0.9 s, and no f + 1 peers
are ahead of it. It gives that attempt up as soon as they are, or a block is decided, so a slow Byzantine peer cannot hold its executor. It refuses the snapshot of a
[lost history](bug-ledger-4.md), whose certificate is still valid.

A digest in a later header would have served too. But execution would then wait for the encoding of a snapshot, and every verifier would have had to change.

**Tests.** In the node's `nemesis` tests: `three_replicas_from_an_old_backup_catch_up_from_the_one_that_has_everything`,
`three_wiped_replicas_catch_up_from_the_one_that_has_everything` and `one_intact_replica_brings_back_a_wiped_one_and_one_that_was_down`. In the store's:
`a_snapshot_from_one_peer_is_trusted_only_if_two_replicas_have_signed_its_manifest`. On real processes: `testing/regressions/promises/last-replica.sh`, which now
waits until the replica that keeps its disk has pruned its first block.

**Cost.** One small file and two syncs for each snapshot, and 150 bytes in each status. The status and the state sync have new messages, so a ledger's replicas must be
upgraded together. Existing snapshots get their certificates within a second of that. Speed was not measured.

**What remains.** A replica that is restored from a snapshot alone for the first time gets its certificate a moment later. A snapshot that only one replica lived to save has
none, and the older one serves then.
