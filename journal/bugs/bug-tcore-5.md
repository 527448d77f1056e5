# tcore-5: closing a lane forgets refused payments (open)

**How it showed.** In [an outside check of the runbooks](../reviews/runbook-check.md), london paused its lane from frankfurt, which then refused three payments and died. `limits close` exited with 0. The 300 EUR became neither refunds nor claims, and `positions` counted them as owed to frankfurt.

**Cause.** `prunable` in `confirmations.rs` lets a reference ledger prune what its peer has confirmed, even if the refund has not arrived. `first_claimed` in `limits/close.rs` then begins after the pruned messages. An agent does wait for outcomes before it prunes.

**Fix to try.** Prune only what is both confirmed and settled. No fix was attempted, for lack of time.

**Script.** `testing/regressions/record/tcore_5_close_forgets_refused_payments.py`.
