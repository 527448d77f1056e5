# api-18: a lying gateway makes `wait` call a refunded payment applied (open)

**How it showed.** A check of clients and privacy found it. After the destination's restore, a proxy replayed the receipt of a lost block.

**Cause.** A lost block's receipt still verifies, and no route proves that a restore kept a block.

**Attempts.** None is in the code.

- Accept an older era's receipt if the source's own receipt agrees. A source withdraws those when it adopts the recovery.
- Demand a header of the receipt's era that is at most 5 s old. That stopped the lie, and also [every kept receipt](bug-python-wait-kept.md) and [those of slow chains](bug-python-wait-chain.md), so we undid it.
- Accept it if the new era's applied head extends the receipt's. We rejected this by reading: that tree holds the messages and not their outcomes. In this very case the new era applies the same bytes again, and refuses them as expired.
- Accept it if the new era's outbound head extends the receipt's, as `submit` does. Also rejected by reading: a lost block that sent nothing passes.
- Compare its height with the backup's. The governors' order names no height, and a verifier takes any header of the new era with it.

A fix needs the ledger to sign where each era began, and the gateway to serve that.

**Test.** In `testing/regressions`, `api/api_18_python_wait_takes_lost_receipt.py` is expected to fail.
