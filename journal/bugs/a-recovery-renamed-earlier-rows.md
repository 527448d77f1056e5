# After a peer's recovery, every earlier row had another `message`

**How it showed.** The recorded check recovered two ledgers, with no fork and no loss. The credit `0/1/0` became `0/1/0~5ed62090a99cc019`. A receiver that did as the manual says on `ledger.recovered` reversed every credit that it had from that peer, and a reader that began again after a 410 booked each twice. New rows had a digest where `send` and `tidewater.received` had `@1`.

**Cause.** A row's id was made from the newest era that the archive knew, at the time of the question.

**Fix.** It has the era under which the row was sent or applied, which is the specification's rule for senders and recipients. A page of blocks no longer spans two eras. The id with a digest is in `exact_message`, for an id that a fork has made ambiguous.

**Cost.** Rows that had a digest in `message` lose it once, at the upgrade, and `exact_message` has that form. After a recovery, each row costs one or two more reads. On the source's two branches of a fork, two messages can have one `message`.

**Test.** `testing/regressions/archive/stable_ids.py`.

**A consequence that CI found.** `a_statement_gets_the_outcomes_of_the_payments_that_were_applied_around_a_forgery` proved a row by its `message` with the destination down. Such a recovery counts as a fork's, so by the specification an id without a digest is ambiguous, or "unavailable" while the destination is silent. The error gives the id with a digest. The test checks that, and proves `exact_message`, which is the very text that it proved before.
