# database-46: a hold that was ordered after its backup kept no earlier block

**How it showed.** A ledger made a backup, paid 500 EUR, and then ordered a hold, which succeeded. The other ledger pruned the payment's block all the same, and after a restore nobody was debited.

**Who found it.** The tester of the clients.

**Cause.** `Hold::record_block` counted blocks only under a hold, and dropped those before it. So a first hold, or one that moved back, began at its announcement.

**Fix.** Blocks are counted with or without a hold, as messages are, and the first held one is derived from the hold's number.

**What was rejected.** Letting a new hold begin at height 1 needs no count. But a ledger could then stop another's pruning for good, by releasing and ordering its hold in turn.

**Tests.** `blocks_are_held_from_before_the_backup_and_within_the_limit`, which had expected the wrong first block. The finder's `plain/hold_after_the_backup.py` takes 80 s, and is run by hand.

**Cost.** Up to 6 KB of state for each lane. A hold still cannot bring back a block that was pruned before it. `recovery reconcile` then asks for a statement (agent-3).
