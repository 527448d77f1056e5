# `recovery examine` left out a forgery before a gap, and one validator could lower the margin

**Found by.** A reading of both commands.

**Cause.** The comparison began again after a block that no replica could prove, and dropped its findings. `health` took the fewest voters of any ledger that had one, so a captured ledger that showed its blocks only to one liar made the whole network look stalled.

**Fix.** The findings before a gap are kept, unless the gap may hold an adoption. A ledger's lags count towards the network's margin only if f + 1 validators keep up with it. Its own margin still shows that its lanes stand.

**Tests.** `a_forgery_is_found_before_a_block_that_no_replica_can_prove` and `a_captured_ledger_and_one_validator_lower_only_that_ledgers_margin`.
