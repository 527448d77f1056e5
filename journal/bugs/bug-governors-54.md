# governors-54: a lost payment that was held as a claim was listed as refused

**How it showed.** A tester of the restore restored one ledger, which held a payment as a claim and paid it out, and then restored the payment's source. `recovery reconcile` called the payment refused, so its sender kept the money too.

**Cause.** The command took every failure in the destination's events for a refusal. A claim is a failure that sends none.

**Fix.** Only a failure with a refusal is listed as refused.

**Test.** `governors/claim_then_restore.py`.

**Cost.** None.
