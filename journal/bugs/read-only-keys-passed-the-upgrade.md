# A read-only folder of keys passed `upgrade --check`

**Found by** the review of upgrades and repairs, by reading.

**Cause.** A replica that cannot write beside its key treats its data as a copy at every start. It only warned of that, after the upgrade, when its log already counted as lost.

**Fix.** The check refuses such a folder for a replica that has a store to upgrade.

**Test.** `testing/regressions/upgrade/read_only_keys.py`.
