# uops-1: a refund that had been paid out was credited again (partly open)

**How it showed.** In an outside check of the operator's tools, a refund became a claim after the backup, and was paid to a new account, which spent it. The cap was raised again, so after the restore the refund was simply credited: 500 EUR more than at genesis.

**Cause.** The fix of [ops-8](bug-ops-8.md) guards pay-outs, and here no claim was made anew.

**Fix.** A refund that the lost history may have had becomes a claim if a lost account owes its asset, or if any lane still waits for its reconciliation. An earlier release's blocks replay as before.

**Tests.** `a_refund_that_was_paid_out_is_not_credited_again`, `a_refund_that_arrives_between_two_reconciliations_is_not_credited_again` and `a_refund_that_may_be_spent_on_a_deferred_lane_is_not_credited_again`.

**Cost.** In those two cases the governors must pay out refunds that nobody had been paid. Among three ledgers that can be any refund of a payment that was in flight at the backup.

**Left.** `a_lost_sends_refund_that_was_paid_out_is_not_kept_too` is expected to fail. A refused send from after the backup is never debited, so there is no refund to hold. Nothing shows which refund the lost account was paid, so a fix would debit every refused sender, and give each a claim with a new cause. It must wait until every lane has caught up, since a lost account's own claims usually cover its debt. That has not been built.
