# A backup that an earlier restore had abandoned paid twice (governors-70)

**How it showed.** A tester of the operator's tools restored a ledger from Monday's backup, and later from Tuesday's. The payments between the two backups were credited a second time, and one that was made between the restores was debited from nobody.

**Cause.** A reconciliation assumes that the backup is a prefix of the lost history. Tuesday's was on a branch that the first restore had left.

**Fix.** Each ledger keeps, for each source, how long the lane was when each adopted era began. `reconcile` and `adopt` refuse a source whose backup has a longer lane than a later era began with, and say which backups will do.
Reconciling two branches was considered and not built: it needs the destination's blocks from the first restore, which it has pruned.

**Tests.** `governors/abandoned_backup.py`, which failed without the fix, and the unit tests of `era_log.rs`.

**Cost.** A field of the snapshot and of `LimitsRequest`. If no other backup is left, the governors must add `--override`, and settle the difference by hand.
