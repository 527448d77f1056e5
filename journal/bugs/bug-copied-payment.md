# After a restore, a payment that a forger had copied was credited twice

**How it showed.** The notes of work that did not land had one sentence about it, and its fix was lost. We found the sequences below by reading the code for that sentence, and reproduced them on the host and on the contracts.

1. A restored source sends the announcement `Restored`, and then a payment. A guilty quorum delivers something else in the announcement's place, and an exact copy of the payment. The adoption of the next recovery reopens both numbers. The true announcement arrives, and the payment is credited again.
2. With no restore, a second guilty quorum forges that announcement between an adoption and the copied payment.

**Cause.** `Restored` emptied the reopened leaves, which are the only record that the copy was applied. The rule dates from when a restored source's new payment could have the number and the bytes of a lost one. [Stamps](../decisions/stamped-bodies.md) made that impossible, and the rule stayed.

**Fix.** The contracts no longer have the rule. The host, which serves reference ledgers, agents and sealers, keeps it only if the adopted recovery is of rules 1, and the block is an earlier release's, which its encoding shows. In a new block, an announcement without a stamp voids the leaves only for bodies that have none either.

**What was rejected.** Deleting the rule for stored blocks would change the state that they lead to. Deleting it for all new blocks would lose a payment without a stamp that equals a lost one, and is in flight during the upgrade.

**What remains.** Under rules 1 both sequences are open for a true payment without a stamp. Its copy has the very bytes of a lost payment that a restored source has sent again, and that one must be credited.

**Tests.** `copied_payments.rs` in the host's tests has both sequences, and the earlier release's case. `Adoption.t.sol` has the first. It replaces a test which required the very same bytes to be credited twice: its successor gives the second payment the era of the restore, as a source does. `under_rules_1_an_earlier_releases_copied_payment_is_credited_once_too` is expected to fail. No test shows the bug on real processes.
Without the fix, and on the code of `5a7d5a61`, both sequences credit 1,007 for payments of 507.

**Cost.** A lost history's leaves stay in the state until the source has confirmed as many messages, and on a chain for good.
