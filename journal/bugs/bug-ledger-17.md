# A replica that had lost only its store answered from before confirmed blocks (ledger-17)

**How it showed.** A tester who attacked the fix of ledger-1 removed the stores of two replicas and kept their logs of votes. With a replica that lagged, they
showed "not yet" for a confirmed payment, and the payer's old balance, until the fourth replica returned.

**Cause.** A rejoining replica published nothing below the newest decision that its store or a peer knew. It never compared its store with its own log.

**Fix.** The log records the view and block of the replica's newest finalize vote, in the sync that this vote waits for anyway. The vote is cast only after the
block is in the store. If the store lacks that block at a start, the replica logs a warning, and publishes nothing until it has sealed a block of that view or a later one.
The newest finalization in the log would not have been enough, because it may be one view behind a confirmed block.

**Tests.** `replicas_that_lost_only_their_stores_show_nothing_from_before_a_confirmed_block` in the node's `nemesis` tests, and `plain/lost_store_kept_log.py`.

**Cost.** Each finalize vote adds under 100 bytes to a record of the log, and no sync. The log's version is unchanged, and an older log gains the record with
its first finalize vote. Speed was not measured. `health` does not name this cause; the replica's warning does.
