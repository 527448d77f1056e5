# wops-6: one damaged block made a repair delete the older ones

**Found by** an outside check of the operator's tools.

**How it showed.** A bit flipped in an old block of a ledger with one replica and no mirror. The repair ended by itself, and every receipt from before that block was then answered with 410.

**Cause.** A store's blocks are consecutive, so the backfill stopped at the damaged one. `is_replaced_by` then removed the quarantined store, because the new one covered the retention. It ignored `keep_bytes` and the lanes' messages.

**Fix.** Ending a repair and removing its files are now two decisions (`older_stores.rs`).

- The repair ends when the new store has the old one's newest block, and has backfilled what it can. The file `damaged-N.replaced` records that, so the store is current at its next start.
- The old blocks, and each old lane, are removed only when the new store has them or would prune them.
- Until then, lookups of receipts also search them, if they are of the store's own past.
- `restore` gives such a store a backup that reaches into the gap, and the backfill then joins the two parts.

A salvaged lane whose last page was damaged counted as empty, and was removed too. It now ends at its last readable segment.

**Rejected.** A stricter `is_replaced_by` alone leaves the store under repair for good, so that it is never current and serves none of the old data.
Serving ranges of old blocks and messages would mislead `health`, `limits skip` and `recovery`, which find the oldest one by binary search.

**Test.** `testing/regressions/store/wops_6_repair_deletes_older_blocks.py`, with a damaged block, and with a damaged page too.

**Cost.** Up to twice `keep_bytes` of disk while there is a gap. Each start reads the old history files, and a kept store counts towards the limit of four damaged ones. The scrubber and `backup` do not verify the old files, although `backup` copies them.

**What remains.** Until the gap is filled, the older messages, notices and streams of blocks are kept but not served.
