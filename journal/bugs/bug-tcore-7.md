# tcore-7: a starting ledger waits for one that is gone (open)

**How it showed.** In [an outside check of the runbooks](../reviews/runbook-check.md), a ledger joined after another had gone. It did not start again once two of four validators had new disks. Nor did a founder, after a newcomer whose lanes were never opened had been marked as gone.

**Cause.** The start waits for each peer that is not gone as a witness. `is_gone` in `closures.rs` requires closed lanes, and those that were never opened do not close.

**Fix to try.** Count a lane with a gone peer as closed if it was never opened. No fix was attempted, for lack of time.

**Script.** `testing/regressions/record/tcore_7_start_waits_for_gone_ledger.py`, with and without `--founder`.
