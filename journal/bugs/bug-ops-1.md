# ops-1: `restore` replaced the newest store by an older backup

**How it showed.** In an outside check of the operator's tools, a ledger's last store had one flipped bit, and its replica had begun a repair. `restore` set it aside, and the runbook then abandoned a final payment.

**Cause.** A repair renames the store's files to `damaged-N.*` and begins an empty store. `restore` read only that one.

**Fix.** A replica's store reaches as far as its quarantined files do, so it stays like any damaged store with newer blocks.
A given folder had the same flaw. If its quarantined blocks are newer than all that is kept, the command now stops, as for any damaged newest copy.

**Test.** `testing/regressions/ops/ops_1_restore_drops_repairing_store.py`.

**Cost.** `restore` reads the quarantined histories too.
