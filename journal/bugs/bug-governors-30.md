# governors-30, governors-31, governors-32: three faults in the first fix of orders

**How they showed.** An attack on [that fix](bug-clients-3.md), by somebody who had not written it, found all three on real processes.
- A half-signed pause was completed after others had paused and resumed the lane, and was reported as executed and in effect (governors-30).
- An order with one damaged signature was called invalid for good, and was executed once that signature was mended (governors-31).
- A ledger whose last blocks held an earlier release's pay-out could not replay them (governors-32).

**Cause.** Two orders in the same words have one digest. The errors that void an order included those about its signatures, which are not a part of it. And the old pay-out was refused in execution, not only at intake.

**Fix.** `limits approve` refuses a file whose number was taken before it was complete, and does not call an order "in effect" once later ones have followed. It drops invalid approvals before it counts them, and no error about signatures voids an order.
Execution applies an old pay-out by lowering claims, and only the intake refuses one.

**Tests.** `equal_order_reported.py`, `void_order_executed.py`, `bad_signatures_do_not_void_an_order` and `a_block_with_an_earlier_releases_pay_out_replays_and_lowers_the_claims`.

**Cost.** The signature that completes a file needs one more read of the ledger. A Byzantine leader can still have an old pay-out executed if a quorum of governors signed it with the lane's next number. No format changed.
