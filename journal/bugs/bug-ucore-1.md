# ucore-1, ucore-2: a restore repeated a contract's call to a third ledger (partly open)

**How it showed.** In an outside check of the core, a contract passed a call on, and its ledger was restored. The call was delivered again, and the third ledger's contract ran twice (ucore-1). If that lane still waited for its reconciliation, the call failed instead, and lost its writes, although its source had it as delivered (ucore-2).

**Cause.** A call that ran again held back only a message to its own source.

**Fix.** A call whose source has its outcome sends nothing. An earlier release's blocks replay as before.

**Tests.** `a_restore_does_not_repeat_a_contracts_call_to_a_third_ledger` and `a_delivered_call_keeps_its_outcome_while_a_third_lane_waits`.

**Cost.** An onward call that its destination had not applied is gone, like every other lost message.

**Left.** A call whose source has no outcome is decided anew, and repeats its onward call: `a_call_without_an_outcome_does_not_repeat_its_onward_call` is expected to fail. A reconciliation would have to list the lost calls too, and such a call would have to wait for it. That was not attempted, for lack of time.
