# governors-17, governors-16: an ordinary recovery's signatures abandoned final blocks

**How they showed.** Two governors signed an ordinary recovery. Three replicas then returned from a backup while the fourth was down, and one governor repeated the old command. The ledger abandoned its lost blocks at once,
and a delivered payment's debit was undone (governors-17). A ledger whose backup held a pending recovery for era 2 ignored the order for era 1 that should have restored it (governors-16). A second check of the governors' commands on real processes found both.

**Cause.** Nobody signed the `lost` header that removes a recovery's delay, so anybody could attach one to any order. And a ledger that refuses to sign does not show its pending era, below which it ignored every order.

**Fix.** `lost` now carries a second list of approvals, over a digest of its own, which a governor gives only after being shown the loss. Only such an order lets a replica or an agent pass the restore check.
It outranks every ordinary order, whatever their eras.

**Tests.** `approvals_of_an_ordinary_recovery_abandon_no_block`, `an_order_that_abandons_blocks_outranks_every_ordinary_one`, `repeat_abandons_blocks.py` and `restore_with_pending_recovery.py`.

**Cost.** The layout of a submitted recovery with `lost` has changed. No proof holds one, but a block or an agent's step does, so upgrade only once the last such recovery has been pruned. Speed was not measured.
