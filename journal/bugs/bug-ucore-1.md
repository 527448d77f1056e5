# ucore-1, ucore-2: a restore repeated a contract's call to a third ledger (partly open)

**How it showed.** In an outside check of the core, a contract passed a call on, and its ledger was restored. The call was delivered again, and the third ledger's contract ran twice (ucore-1). If that lane still waited for its reconciliation, the call failed instead, and lost its writes, although its source had it as delivered (ucore-2).

**Cause.** A call that ran again held back only a message to its own source.

**Fix.** A reconciliation lists the calls by contracts that the other ledger has applied. A call that is made again leaves only if it is not listed, and waits in the state until its lane's list has come. The first fix sent no such call at all, which caused [vops-1](bug-vops-1.md).

**Tests.** `a_restore_does_not_repeat_a_contracts_call_to_a_third_ledger`, `a_delivered_call_keeps_its_outcome_while_a_third_lane_waits` and `a_call_without_an_outcome_does_not_repeat_its_onward_call`.

**Cost.** See vops-1.

**Left.** A call is known by its sender, recipient and input. If the second run gives another input, both leave: `a_restore_does_not_repeat_an_onward_call_that_holds_the_time` is expected to fail. So they do if the destination has pruned the first. Matching by sender and recipient alone would drop the wrong call when two lanes are delivered in another order. A full fix needs each onward call to name the message that caused it, which is a new format of bodies.
