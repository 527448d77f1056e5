# An abandoned payment's id named a later payment

**Symptom.** A fork abandoned a payment, and the kept branch gave its number to another. `status`, `proof`, the gateway and Python's `wait` of the bare id then reported the other payment's outcome.

**Cause.** An id's `@ERA` was the era in the message's body, which only an earlier release's restore raises. A recovery does not.

**Fix.** A message that is sent after a recovery is named with the era of its block. Both ledgers say how each era ended on the lane, and a reader refuses an older id that the abandoned branch may have given out. The kept message's sender asks with a digest of its bytes, which the refusal gives.
No signed byte has changed, and no ledger is asked about an id of its source's present era.

**What was rejected.**
- The block's era in each body. It changes what an upgrade must replay, and does nothing for the numbers from before the recovery.
- Refusing after every recovery. A change of committee would void ids that no fork has touched.
- Waiting for evidence. A fork that no validator saw leaves none, so a recovery that keeps the validators counts as a fork's too.

**Left.** Until its recovery a forked ledger has abandoned neither branch, and an id gets the answer of the branch that the replicas show. A notice's id has no era of its block, so after a fork it gets the refusal that names its message.

**Tests.** `the_id_of_a_payment_that_a_fork_lost_gets_no_later_payments_outcome`, `an_id_that_both_branches_of_a_fork_gave_out_gets_neither_outcome` and `a_databases_send_has_an_id_of_its_own_after_a_recovery`.
