# A payment to a lost ledger stayed `pending` for good

**How it showed.** The check of the clients closed the lanes to a dead ledger. `status` called a payment claim 0, and a complete statement still said `pending`. So did a payment that the destination had applied just before it died.

**Cause.** An outbound row's outcome came only from the destination's receipt, or from a refusal.

**Fix.** The archive stores its own ledger's `Listed` events. A transfer among them is `suspended`, unless it is known to be delivered, and any other message is `unknown`. While a destination does not answer, the archive reads the outcomes that its own ledger has learnt.

**Limit.** A closing whose block was read by an earlier release, or is in a gap, leaves its rows `pending`.

**Test.** `testing/regressions/archive/lost_destination.py`.
