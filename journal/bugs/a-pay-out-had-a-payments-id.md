# A pay-out was shown under a payment's id

**Found by** the check of the operator's tools.

**How it showed.** `tidewater.received` had `london`, era 0 and sequence 0 for both a transfer and a pay-out. The guide says that those identify a message, so a listener could drop the transfer as a repeat.

**Cause.** A pay-out's effect carries its order's number in `sequence`, and the view showed it.

**Fix.** The view has a null `sequence` and `era` for a pay-out, also in earlier rows. The owner's `apply` still gets the order's number.

**Test.** `a_pay_out_is_not_shown_under_the_id_of_a_message`.
