# uops-1: a refund that had been paid out was credited again (partly open)

**How it showed.** In an outside check of the operator's tools, a refund became a claim after the backup, and was paid to a new account, which spent it. The cap was raised again, so after the restore the refund was simply credited: 500 EUR more than at genesis.

**Cause.** The fix of [ops-8](bug-ops-8.md) guards pay-outs, and here no claim was made anew.

**Fix.** A refund that the lost history may have had becomes a claim if a lost account owes its asset, or if a lane is deferred. An earlier release's blocks replay as before.

**Tests.** `a_refund_that_was_paid_out_is_not_credited_again` and `a_refund_that_may_be_spent_on_a_deferred_lane_is_not_credited_again`.

**Cost.** In those two cases the governors must pay out refunds that nobody had been paid.

## A refund between two reconciliations

The debt may come with a later lane's reconciliation, after the refund has been credited.

**What failed.** Making a claim of each refund while any lane waits cured it, and was undone. It left senders without their refunds after an ordinary restore among three ledgers, which `a_chain_logs_no_outcome_again_after_a_peers_restore` found.

**Fix.** The lane pauses at such a refund until every other is reconciled or deferred, and the rule above then decides. This holds only under a reconciliation that `lists_replies`, which `bb0e995c` cannot decode, so its blocks replay as they ran.

**Tests.** `a_refund_that_arrives_between_two_reconciliations_is_not_credited_again`, `a_refund_waits_until_every_lane_is_reconciled_or_deferred`, and for the replay `under_an_earlier_releases_reconciliation_a_refund_is_credited_at_once_as_it_was`.
The first, and `an_ordinary_restore_credits_a_refund_that_arrives_between_two_reconciliations`, forced their order by waiting for a payment behind the refund. They now wait for that or for the pause, and require the payment after the last reconciliation. Their verdicts are unchanged.

**Cost.** The messages behind such a refund wait for the last reconciliation or deferral, as all outbound transfers already do.

## Left

One case has a test that is expected to fail.

- `a_lost_sends_refund_that_was_paid_out_is_not_kept_too`: a refused send from after the backup is never debited, so there is no refund to hold. While a lost account owes, the reconciliation would have to debit the refused senders too, and give them claims. That has not been built.
