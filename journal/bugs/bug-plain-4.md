# plain-4: a reader of `/v1/evidence` missed later evidence

**How it showed.** Four validators equivocated in turn, and a reader who polled with its cursor got two or three of the pieces. The check of plain use found it.

**Cause.** The list is in the order of the ids, which are hashes, and the cursor was the last id. A later piece with a lower id fell behind it.

**Fix.** A cursor is a hash of all the ids up to it. If those have changed, the list begins again. The page also names the ledgers that did not answer.

**Tests.** `a_reader_of_evidence_misses_no_piece_that_sorts_before_its_cursor` and `evidence_pages.py`, which now allows a piece to come twice.

**Cost.** A reader may get a piece again, and must tell by its id.

**What failed.** A count for each ledger, as the report proposed, would stop at a piece whose chain takes too long to check, and hide those behind it.
