# tcore-8: a gone ledger cannot start again after changes of committee (open)

**How it showed.** In [an outside check of the runbooks](../reviews/runbook-check.md), frankfurt paid london 500 EUR and left. Two of four validators were replaced, and london was restored from before that payment.
Frankfurt was started again, as the runbook says, and logged "not signing until a quorum of validators confirms". So `reconcile` did not end, and the payment did not come again.

**Cause.** Frankfurt asks the last committee that it knew. The leavers have erased their keys, since they wait for no ledger that is gone.

**A way out.** Setting `skip_validator_checks` on frankfurt's replicas, ordering its recovery, and adopting that on london delivered the payment. That gives up frankfurt's check for old data.

**A fix that would not work.** A starting ledger could follow the handovers first, and ask the newest committee. But a validator that was seated after the ledger had stopped never saw its headers.
Its report would confirm any old backup, so this is `skip_validator_checks` without the operator's word.

**Fix to try.** Let a ledger whose own state shows every lane closed start without the validators. It can send and accept nothing, but its own accounts could then fork unnoticed, so it should also take no transaction.

**Script.** `testing/regressions/record/tcore_8_gone_ledger_after_rotations.py`.
