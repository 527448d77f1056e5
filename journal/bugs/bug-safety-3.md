# A refunded payment was proved delivered, and nothing froze (safety-3)

**How it showed.** A Byzantine quorum hid a refusal behind a certificate at a height that has no header. The source recorded "delivered", took the true refund, and went on proving the delivery. In a second way the quorum delivered the exact refusal
just before its message was sent, and the source forgot it. An independent review of the trusted core found both.

**Cause.** The source took the refusal of a settled message without complaint, and dropped the refusal of an unsent one.

**Fix.** A refusal below the count of the settling certificate of both current eras freezes the lane, unless its reason is `AppliedEarlier`. The source then gives no receipt, and after the recovery it cannot tell that message's outcome.
An early refusal withholds the outcomes up to its number, until an adoption. Its true copy, which is skipped after the adoption, withholds them again.

**Tests.** `a_forged_acknowledgement_that_hides_a_refusal_freezes_the_lane` on real processes, `a_refusal_of_a_message_that_was_settled_as_delivered_freezes_the_lane`, `a_refusal_that_arrives_before_its_message_is_not_forgotten`,
`an_early_refusal_withholds_no_other_outcome_after_an_adoption_and_is_not_forgotten` and `a_refusal_in_a_later_era_freezes_nothing`. The random schedules now fail if an honest lane freezes.

**Cost.** Such a freeze has no evidence and names nobody, so the other ledger's recovery waits for its delay. A captured ledger can freeze its own lane in this way. A database that was told "delivered" under the forged certificate keeps that status beside the refund,
as it keeps every other effect of a forgery. No format changed.
