# api-18: a lying gateway made `wait` call a refunded payment applied

**How it showed.** A check of clients and privacy found it. After the destination's restore, a proxy replayed the receipt of a lost block.

**Cause.** A lost block's receipt still verifies, and no route proved that a restore kept a block.

**Attempts that failed.**

- Accept an older era's receipt if the source's own receipt agrees. A source withdraws those when it adopts the recovery.
- Demand a header of the receipt's era that is at most 5 s old. That stopped the lie, and also [every kept receipt](bug-python-wait-kept.md) and [those of slow chains](bug-python-wait-chain.md), so we undid it.
- Accept it if the new era's applied head extends the receipt's. We rejected this by reading: that tree holds the messages and not their outcomes. In this very case the new era applies the same bytes again, and refuses them as expired.
- Accept it if the new era's outbound head extends the receipt's, as `submit` does. Also rejected by reading: a lost block that sent nothing passes.
- Compare its height with the backup's. The governors' order names no height, and a verifier takes any header of the new era with it.

**Fix.** A ledger already signs where each era began: the era's first header names its parent, which is of an earlier era. The gateway serves those two headers.
Python takes the current era from a header that is at most 5 s old, and follows these pairs back to the receipt's era. The receipt's block is kept if it is no higher than that era's last.
One pair would not do, since a later restore can abandon an era that had kept the block. A chain is exempt, because it is never restored. An agent now stores both headers, even if their blocks did nothing.

**Test.** In `testing/regressions`, `api/api_18_python_wait_takes_lost_receipt.py` and `sql/python_wait_after_two_restores.py`. The tests of the second attempt's two regressions still pass.

**Cost.** A receipt that is over 5 s old needs a newer header, which calls share. So `wait` times out while the destination makes no blocks, and is delayed if this machine's clock is over 5 s ahead.
If the pair is pruned, or an earlier release's agent did not store it, a kept receipt is "too old to know".

**The source's receipts.** `proof` checked only the destination's block, so it took a refund or an outcome from a block that the source had lost. It now checks the block of every receipt in a proof.
Such a proof therefore needs a source that makes blocks. `api/python_proof_from_a_lost_block.py` failed before.

**What remains.** An adoption reopens the numbers of forged or lost messages, and their old receipts are in blocks that were kept. A lying gateway can give those to `follow`, and to a call that has only an id.
`api/python_follow_takes_a_replaced_receipt.py` shows it, and is expected to fail.

We tried to have `follow` demand, for a receipt from before an adoption, a proof that the source's present lane extends the receipt's head. That stopped the lie. But through an honest gateway, `follow` then gave no kept receipt while the source was down, which the script's `--control` shows.
By reading, it would also fail once the source has pruned that head, and for a true message that shares a receipt with forged ones. So we left it out.

**Left to try.** The destination signs where each adoption reopened the lane, in its entry `Adopted`. If its nodes and the gateway served that entry's receipt, Python could refuse an older receipt of any number from there on.

**Since then** [a restore abandons no step](../decisions/one-history.md), and the tests that needed one to do so have gone.
