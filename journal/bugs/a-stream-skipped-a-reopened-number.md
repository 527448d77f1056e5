# A stream skipped the receipt of a reopened number

**How it showed.** A reading of the gateway found that under rules 1 a stream showed a receipt whole, although its own block had reopened some of its numbers. The receipts that replaced them were never shown.
The search for its cause found the same under any rules, and a network then showed it. One delivery had a forgery between two true messages. After the recovery, a new stream gave the forgery's outcome for that number, and never the true message's.

**Cause.** The stream looked for the first replaced number by a binary search, and took a number for kept if its present receipt had the same eras as the page. Both halves were wrong.

- A certificate of rules 1 names no era, so receipts before and after an adoption in one block have the same eras.
- The replaced numbers are no suffix. A true message that was applied before the adoption is passed over, and keeps its old receipt. The search tried the last number first, and stopped there.

**Fix.** The destination records where each adoption reopened the lane. Numbers below that are kept. For each of the others a quorum is asked, and the number is kept only if its receipt is the very same event. The parent's header tells whether the page's own block adopted an era.
The present era was one replica's word, so a stale one could hide the adoption. It is now at least the one that a quorum showed when the stream opened.

A lane's list of messages had the same blind spot, by reading. It compared the source with the head at the end of the receipt's block, which an adoption in that block had already repaired. Such a receipt is now judged by its own certified head.

**Tests.** `a_stream_shows_the_true_message_that_replaced_a_forgery_in_the_middle_of_a_receipt` plays the forgery. The unit tests of `receipt_pages.rs` have the block of rules 1, which no network has played.

**Cost.** Nothing for receipts of the present era. A page of an earlier era takes one question more, and one for each reopened number that it shows, of which there are at most 64. Where an adoption is not on record, as with an earlier release's, every earlier number counts as reopened.
Python's `follow` [still stops](../reviews/review-gateway-layers-and-stalls.md) at a number that was passed over, since it takes no old receipt from the first reopened number on.
