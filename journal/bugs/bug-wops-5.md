# wops-5: `backup` copied a store that was still fetching its history

**How it showed.** An outside check of the operator's tools ran `backup` just after a disk was replaced. The copy was "verified", and lacked the history from before that replica's snapshot.

**Cause.** Stores were ranked only by era and height, and what a backfill has yet to fetch looks like pruning.

**Fix.** `Store::lacks_past` applies the backfill's goals to a store that began at a snapshot: blocks, inbox archive, messages and consistency proofs. A running replica overrules it by saying that its backfill has ended, since its peers may have no more.
`backup` prefers a whole store among those that reach the newest block known when it began. If it has none after ten seconds, it keeps the copy and exits with 1. `restore` takes the largest of equally new copies.

Two simpler rules were rejected. Asking the replicas alone misses a stopped one. Comparing the stores alone misses a host with one replica, and prefers a dead one, which prunes nothing.

**Test.** `testing/regressions/ops/wops_5_backup_during_backfill.py`. It removes a finished backfill's last files, so that it depends on no race.

**Cost.** Each store is opened once more. A stopped replica that once began at a snapshot fails the command if its peers never had more, or its retention or `keep_bytes` has grown beyond what it holds.
