# wclient-5: a snapshot from before the upgrade paid a pruned key again

**Who found it.** An outside check of the clients across the upgrade.

**How it showed.** A repeatable-read transaction began before `install` committed, and then repeated a pruned key. It got a new id, and a second debit.

**Cause.** Its snapshot had no row of the new `key_pages`, so `is_pruned` was null, which passed for false.

**Fix.** A transaction that sees no page fails with `serialization_failure`.

**Test.** `a_snapshot_from_before_an_upgrade_does_not_pay_a_pruned_key_again`.

**Cost.** Such a transaction must be repeated, even if its key is new.
