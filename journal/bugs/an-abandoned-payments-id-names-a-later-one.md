# An abandoned payment's id names a later payment (open)

**Symptom.** A fork abandons a payment, and the kept branch gives its number to another. `status`, `proof`, the gateway and Python's `wait` of the bare id then report the other payment's outcome.
The status shows the other payment's body. A client that asks by the transaction's id, or gives `wait` the message that `pay` returned, is not misled.

**Cause.** An id's `@ERA` is the era in the message's body, which only an earlier release's restore raises. A recovery does not.

**What can be fixed.** If each body had the era of its block, a message sent after the recovery would have an id of its own, and the abandoned id would get "number reused". That changes signed bytes on every kind of ledger.
Adding the era only where ids are printed would leave the ids that were given after earlier recoveries without an answer.
A number that an adoption has reopened could be refused as ambiguous. But the kept payment's sender asks by the same id, so each client must first be able to say which bytes it means. That would not help where the abandoned payment never arrived.

**What cannot.** Both branches give out the same ids between the fork and its recovery. Only an id with a digest of the message could tell those apart.

**Test.** `the_id_of_a_payment_that_a_fork_lost_gets_no_later_payments_outcome` is expected to fail.
