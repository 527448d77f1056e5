# ycore-3: a gone ledger ended a restored one's refunds

**How it showed.** In an outside check of the core, a ledger was restored beside a gone one, with which it could never reconcile. From then on each payment to an unknown account became a claim, and its sender was told that it was delivered.

**Cause.** Such a payment was held while any lane waited, since a lost account may have spent it there. That was applied to new payments too.

**Fix.** Only a payment from before its source learnt of the restore is held for that reason. This holds after [an order with a signed time](bug-ops-13.md), so earlier blocks replay.

**Test.** `a_restored_ledger_refunds_again_although_a_newcomer_is_gone`.

**Left.** A ledger that an earlier release restored keeps the old rule. `recovery reconcile` still waits for the gone ledger and exits with 1, unless `--with` names the others.
