# A ledger that had stalled executed an order that had expired meanwhile

**Found by** a second reading. A pay-out waited in the mempools while two replicas were down, and the first block afterwards paid a claim that the governors could have settled outside.

**Cause.** The deadline was compared only with the parent block's time.

**Fix.** A reference ledger also compares it with the block's own. A block that was proposed before the stall can still become final, so the guide says to wait for a block after the deadline.

**Test.** `the_first_block_after_a_stall_executes_no_order_that_has_expired_meanwhile`.
