# wops-7: `restore` accepted a backup that lacked part of its archives

**How it showed.** An outside check of the operator's tools removed all or part of a backup's inbox archive, or its oldest consistency proofs. `restore` took the backup as intact. When a peer was restored later, the ledger could not show it a lost payment, and 500 EUR stayed undebited.

**Cause.** To a store, a missing oldest file looks like pruning, and a missing end like a crash. The manifest named only the newest block.

**Fix.** Version 2 of the manifest lists each file with its size, and has a checksum. `restore` compares the list with its own copy after the verification, because opening a store cuts off a damaged last frame, which a comparison with the source would miss.
An interrupted transfer can lose the manifest too. So a `ledger-N/store` of this release's format that has neither a manifest nor a seal counts as damaged.

**Test.** `testing/regressions/ops/wops_7_backup_lacks_files.py`, and for the consistency proofs the end of `wops_5_backup_during_backfill.py`.

**Cost.** Earlier builds refuse the new manifest. One of version 1 still restores, and cannot show such a loss. Of equally new copies `restore` takes the largest ([wops-5](bug-wops-5.md)), which helps only if a whole one is given too.

**What remains.** With a manifest of version 1 the loss still passes, which the test's `--first-version` shows as an expected failure. Comparing the inbox archive with the oldest block's cursors was considered and not built: a backup does not record `keep_bytes`, so a whole one whose replica kept no archive would be refused too.
