# After a restore, a payment that a forger had copied was credited twice

**How it showed.** The notes of work that did not land had one sentence about it, and its fix was lost. We found the sequences below by reading the code for that sentence, and reproduced them on the host and on the contracts.

1. A restored source sends the announcement `Restored`, and then a payment. A guilty quorum delivers something else in the announcement's place, and an exact copy of the payment. The adoption of the next recovery reopens both numbers. The true announcement arrives, and the payment is credited again.
2. With no restore, a second guilty quorum forges that announcement between an adoption and the copied payment.

**Cause.** `Restored` emptied the reopened leaves, which are the only record that the copy was applied. The rule dates from when a restored source's new payment could have the number and the bytes of a lost one. [Stamps](../decisions/stamped-bodies.md) made that impossible, and the rule stayed.

**Fix.** Neither the contracts nor the host have the rule any more.

**What was rejected at first.** Deleting the rule would lose a payment without a stamp that equals a lost one, and is in flight during the upgrade. So it stayed for such payments under rules 1, where both sequences remained open.
[The upgrade now waits](../decisions/deleting-lossy-restores.md#what-an-old-restore-can-still-do-after-the-upgrade) until such a restore's announcement has arrived.

**Tests.** `copied_payments.rs` in the host's tests has both sequences, with and without stamps. `Adoption.t.sol` has the first. It replaces a test which required the very same bytes to be credited twice: its successor gives the second payment the era of the restore, as a source does. No test shows the bug on real processes.
Without the fix, and on the code of `5a7d5a61`, both sequences credit 1,007 for payments of 507.

**Cost.** A lost history's leaves stay in the state until the source has confirmed as many messages, and on a chain for good.
