# record-1: a delivered and debited payment was called invalid

**How it showed.** Recorded plays of the whole system found it. A sender repeated its POST just before its ledger failed, and after the restore got 422, "the nonce is retired".

**Cause.** A session calls a nonce retired if a quorum has called it used, and a later lookup says "not yet". It joined the lost history's "used" to the restored ledger's "not yet".

**Fix.** That "not yet" was itself false, and [is gone](bug-record-2.md). The sender is told "too old to know", or "cannot tell". Forgetting refusals at each new era would have added a rule, and left the lookup wrong.

**Test.** `testing/regressions/record/record_1_paid_but_invalid.py`.
