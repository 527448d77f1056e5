# xfix-2, xfix-5: a restore forgot that a call without an outcome had run (partly open)

**How it showed.** In an outside check of the fixes, a ledger was restored after it had run a call whose source had no outcome yet. The contract's reply was applied twice (xfix-2). A call that had expired since was refused, although its onward call stood (xfix-5).

**Cause.** Only the source's outcome counted as proof that a call had run. A reconciliation listed no replies, and an expiry was checked before any listed call.

**Fix.** A reconciliation lists replies, each by the call that it answers, and such a call counts as delivered. So does an expired one if a trial run makes a listed onward call that was certified by the expiry. [Earlier blocks replay as before](bug-xfix-1.md).

**What was rejected.** Matching an expired call by its onward call's digest alone. A call that had expired in the lost history too would take the entry of its sender's repeat, and both would then take effect. So the list carries each call's certified time, in the last 8 bytes of its digest, which leaves the layouts of pages and of the stored list as they were.

**Tests.** `a_restore_does_not_repeat_a_contracts_reply`, `a_call_whose_onward_call_stands_does_not_expire_after_a_restore` and `an_expired_call_is_delivered_again_only_if_its_onward_call_was_made_in_time`.

**Cost.** Reconciliations are longer. A lane pauses at an expired call until the lane of its onward call is reconciled or closed, even if that one is deferred. Such a call runs twice for one charge, so its block can take twice as long.

**Left.** The call is still refused if its onward call was applied only under a certificate from after the expiry. Nothing tells that from a repeat's, until an onward call [names its cause](bug-ucore-1.md).
