# aops-4: a repair does not end although its replica is ready

**How it showed.** An outside check of the operator's tools ran a ledger with a retention of one second. One replica kept more than its peers and had a gap, and its snapshot was then damaged. It caught up and was ready, but `storage_repairing` stayed 1. Nothing was lost.
That happened in 3 runs of 3 after the fix of [zops-4](bug-zops-4.md), with waits of 35 to 60 s, and in 2 of 5 before it. With a long retention it passed 2 runs of 2 after that fix.

**Cause, by reading.** `may_skip_proof` skips a finality proof that is older than the retention during the catch-up, so `first_unsealed` never passes the old store's tip. `bb0e995c` has the same condition.

**Fix and test.** No proof is skipped any more: see [the backup without receipts](backup-without-receipts.md).
