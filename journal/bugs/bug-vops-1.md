# vops-1: a restore kept a contract's writes without its call

**How it showed.** In an outside check of the restore's fixes, a contract called a ledger that was down, and its own ledger was then restored. The contract ran again and kept its writes, but its call never left. No release had this bug.

**Cause.** The first fix of [ucore-1](bug-ucore-1.md) took the source's outcome as proof that a third ledger had applied the call.

**Fix.** That ledger's reconciliation lists the calls that it has applied, and every other leaves. Until the list comes, such calls wait in the state. An earlier release's blocks replay as before.

**Tests.** `a_restore_keeps_a_contracts_writes_only_with_its_onward_call`, `an_onward_call_that_has_waited_leaves_with_its_lanes_reconciliation` and `a_lane_pauses_while_too_many_calls_wait_and_each_then_leaves_once`.

**Cost.** Reconciliations are longer, and the state keeps a digest of each listed call until every lane has caught up. Once 256 KiB of calls wait for a deferred lane, the lanes that are catching up pause until it is reconciled or closed. The receipt of a message whose call has waited does not name that call.
