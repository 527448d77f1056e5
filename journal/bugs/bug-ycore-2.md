# ycore-2: a delivered call trapped after a restore (partly open)

**How it showed.** In an outside check of the core, a contract took a bid before its closing time, and its ledger was restored after that time. The bid ran again and trapped, while its source went on proving it delivered.

**Cause.** A repeated call saw only the new block's time.

**Fix.** If a delivered call fails, it is tried at the time of the last lost block, and then at the backup's. The present time comes first, so no call that succeeded before sees time run backwards. Only [an order with a signed time](bug-ops-13.md) records those times, so earlier blocks replay.

**Test.** `a_delivered_call_of_a_contract_that_reads_the_time_outlasts_a_restore`.

**Cost.** Such a call runs up to three times for one charge, and may see an earlier time than the call before it.

**Left.** A call that fails at all three times still has two outcomes. So it is if the backup lacks its contract: `a_delivered_call_of_a_contract_that_the_backup_lacks_keeps_its_outcome` is expected to fail. No other ledger has that code, so the write cannot be saved. A disclaimer would end the false proof, but would also withhold the outcomes of the lane's earlier payments, and was not built.
