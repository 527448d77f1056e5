# xfix-1: a delivered call lost its writes because its onward lane had closed

**How it showed.** In an outside check of the fixes, a contract passed a call on, that lane was closed, and the contract's ledger was restored. The call was delivered again and trapped, although its source had it as delivered and its onward call stood.

**Cause.** The fix of [vops-1](bug-vops-1.md) trapped at a lane that is not open before it asked whether the call had run. A closed lane's reconciliation also dropped its list of calls.

**Fix.** A call that was delivered, or whose onward lane still waits for its reconciliation, no longer traps there. Its onward call is dropped on a closed lane, like any that was in flight at the closing. On a closing lane it leaves unless it is listed. A closed lane's list is kept.

**Replay.** Blocks of `bb0e995c` must reach the same state, and nothing in a block tells that release from this one. So the new rules, with those of [xfix-2 and xfix-5](bug-xfix-2.md), hold only under a reconciliation with the new flag `lists_replies`. A flag in every block would have ended upgrades of one node at a time.

**Tests.** `a_delivered_call_keeps_its_writes_if_its_onward_lane_has_closed`, `a_call_without_an_outcome_keeps_its_writes_if_its_onward_lane_has_closed`, and for the replay `under_an_earlier_releases_reconciliation_a_call_expires_as_it_did`. None has a lane that is still closing.

**Cost.** An earlier release cannot decode such an order, so all of a restored ledger's nodes need this one first. By reading, if the peer closes a drained lane just before a repeated call enters it, the governors must close their end by an order.
