# `restore` passed over its own ledger's unreadable folder, and failed for another's manifest

**How it showed.** An outside check of the operator's tools gave `restore` a backup and a newer data folder that could not be read. It warned, restored the older backup, and exited with 0. One ledger's unreadable manifest also failed every other ledger's restore.

**Cause.** Only manifests showed how far a damaged copy had reached, and a data folder has none. Each manifest was decoded before anything asked whose it was.

**Fix.** Other ledgers' copies are set aside first, as in [xfix-4](bug-xfix-4.md). The command stops for a given folder that cannot be read, or whose seal or snapshot is beyond what the restore keeps, unless f + 1 current stores show that nothing is lost. A manifest that cannot be opened no longer counts as absent.

**Test.** `testing/regressions/ops/restore_of_unreadable_copies.py`.

**Cost.** An old, unreadable folder must be left out by hand. A folder whose end was cut off after its last seal still looks like an older one. A replica's own store that cannot be read at all is still replaced, and kept as `store.replaced-N`.
