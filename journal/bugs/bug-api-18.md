# api-18: a lying gateway made `wait` call a refunded payment applied

**How it showed.** A check of clients and privacy found it. After the destination's restore, a proxy replayed the receipt of a lost block.

**Cause.** `wait` never asked for the destination's current era.

**Fix.** It needs a header of the receipt's era that is at most 5 s old, and otherwise raises `OtherEra`. We first tried to accept an older receipt if the source's own receipt agrees, but a source withdraws those when it adopts the recovery. No route proves that a restore kept a block.

**Tests.** In `testing/regressions`, `api/api_18_python_wait_takes_lost_receipt.py`.

**Cost.** `wait` cannot tell the outcome of a message that was applied before its destination's recovery, even if it was kept, nor while the destination makes no blocks. `follow` and `proof` still take a lost block's receipt.
