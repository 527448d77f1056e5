# tcore-8: a gone ledger cannot start again after changes of committee (open)

**How it showed.** In [an outside check of the runbooks](../reviews/runbook-check.md), frankfurt paid london 500 EUR and left. Two of four validators were replaced, and london was restored from before that payment.
Frankfurt was started again, as the runbook says, and logged "not signing until a quorum of validators confirms". So `reconcile` did not end, and the payment did not come again.

**Cause.** Frankfurt asks the last committee that it knew. The leavers have erased their keys, since they wait for no ledger that is gone.

**A way out.** Setting `skip_validator_checks` on frankfurt's replicas, ordering its recovery, and adopting that on london delivered the payment. That gives up frankfurt's check for old data.

**Fix to try.** Let a starting ledger follow the handovers first, and ask the newest committee. No fix was attempted, for lack of time.

**Script.** `testing/regressions/record/tcore_8_gone_ledger_after_rotations.py`.
