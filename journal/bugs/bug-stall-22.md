# stall-22, and the rest of agreement-3: leavers still erased keys that a recovery named

**How it showed.** A tester of validators ordered a recovery to four of five sitting members, and replaced two of those four during its delay. They erased their keys, and the recovered ledger's lanes stood.

**Cause.** The [first fix](bug-agreement-3.md) held back a change only if the pending recovery named exactly the sitting committee. A ledger also accepted an order for an epoch that it had just ended.
And a leaver took a recovery to a later epoch for the end of its duty, although that committee still had its key.

**Fix.** A ledger carries out no change that drops a key which its pending recovery names, and refuses an order for the very epoch and committee that it has ended.
It refuses no order merely for naming a key that has left, since a guilty quorum could then block a recovery by dropping the honest members. A leaver keeps its key while any source's committee has it, up to the usual deadline.

**Tests.** `leavers_of_a_pending_plan.py`, `no_change_drops_a_key_that_a_pending_recovery_names`, `no_recovery_returns_to_an_epoch_whose_leavers_may_have_erased_their_keys`, and `a_leaver_keeps_its_key_for_a_recovery_that_its_operator_has_yet_to_trust`.

**Cost.** It changes execution. That ledger keeps the old committee until its recovery. Governors whose order comes after the handover must write a new plan.
