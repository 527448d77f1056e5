# A replica took another replica's log of votes for its own (promises-13)

**How it showed.** A check from outside replaced a lost disk with a copy of a peer's data folder. The replica panicked at every start with "replaying notarize from another
signer", or else took the log for intact and voted at once. A review of the replica had seen the same panic.

**Cause.** The log did not name its owner.

**Fix.** The log records the replica's public key. A log of another key is emptied and counts as lost, so the rules of [ledger-1](bug-ledger-1.md) apply. The store beside it is used.

**Tests.** `copies_of_a_lagging_replicas_folder_count_as_lost_disks` and `a_copy_of_another_replicas_folder_is_used_or_refused_but_panics_nothing` in the node's `nemesis`
tests, and `testing/regressions/plain/another_replicas_folder.py`.

**Cost.** One sync at the first start with a log. A log that names no owner is taken for the replica's own, once.
