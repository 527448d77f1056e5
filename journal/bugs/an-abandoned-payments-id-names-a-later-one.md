# An abandoned payment's id named a later payment

**Symptom.** A fork abandoned a payment, and the kept branch gave its number to another. `status`, `proof`, the gateway and Python's `wait` of the bare id then reported the other payment's outcome.

**Cause.** An id's `@ERA` was the era in the message's body, which only an earlier release's restore raises. A recovery does not.

**Fix.** A message that is sent after a recovery is named with the era of its block. Both ledgers say how each era ended on the lane, and a reader refuses an older id that the abandoned branch may have given out. The kept message's sender asks with a digest of its bytes, which the refusal gives.
A notice is named with the era that its ledger had adopted, and `verify` names a message with the era of its proof.
Before the recovery, a ledger that holds two conflicting headers refuses the outcomes of that era's ids. No signed byte has changed.

**What was rejected.**
- The block's era in each body. It changes what an upgrade must replay, and does nothing for the numbers from before the recovery.
- Refusing after every recovery. A change of committee would void ids that no fork has touched.
- Waiting for evidence. A fork that no validator saw leaves none, so a recovery that keeps the validators counts as a fork's too.
- Trusting the destination's view of the committee while the source is silent. It may have missed the last handover, so every recovery then counts, and the answer is "unavailable".
- Naming a message by the newest era. A recovery between the two reads gave an abandoned message the later one's id, so the name now depends on the header that showed the message.

**Left.** A fork of which no answering ledger has evidence is in [trust.md](../../docs/concepts/trust.md#losses-that-no-program-can-prevent). After a fork's recovery, an earlier id without a digest needs its destination, which alone has seen where the branches part.

**Tests.** `the_id_of_a_payment_that_a_fork_lost_gets_no_later_payments_outcome`, `an_id_that_both_branches_of_a_fork_gave_out_gets_neither_outcome`, `a_forked_ledger_goes_on_in_a_new_era_with_the_same_committee` and `a_databases_send_has_an_id_of_its_own_after_a_recovery`.
