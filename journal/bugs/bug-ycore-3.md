# ycore-3: a gone ledger ended a restored one's refunds

**How it showed.** In an outside check of the core, a ledger was restored beside a gone one, with which it could never reconcile. From then on each payment to an unknown account became a claim, and its sender was told that it was delivered.

**Cause.** Such a payment was held while any lane waited, since a lost account may have spent it there. That was applied to new payments too.

**Fix.** Only a payment from before its source learnt of the restore is held for that reason. This holds after [an order with a signed time](bug-ops-13.md), so earlier blocks replay.

**Test.** `a_restored_ledger_refunds_again_although_a_newcomer_is_gone`.

**Left.** A ledger that an earlier release restored keeps the old rule.

**`recovery reconcile` waited for the gone ledger.** The same check saw it wait a minute and exit with 1, after the governors had gone on without that ledger. It also said, wrongly, that no transfer could leave.
It now asks a gone ledger once, unless `--with` names it. A silent one counts as no failure if its lanes are closed, or if the plan has a quorum's order to go on without it. No ledger shows that order, so the command submits it again.
Otherwise transfers do wait, and the command exits with 1 at once, and says what to do. The same test checks this, and failed before.
