# `limits pay-out` called a refused transfer credited

**Found by** the check of the core at `42474383`. Both ledgers had closed their lanes before the refund arrived. The refusing ledger then pruned that lane, and was recovered.

**How it showed.** The command said that the peer had credited the transfer, and to dismiss its claim. The payer would have lost the money.

**Cause.** After a recovery the search for the refund began at the oldest kept message. "Not found in what is left" passed for "never sent".

**Fix.** If any message that could be the refund is pruned, the command says that it cannot tell. The other callers of `pruned_from` already report the gap.

**Still open.** That claim can be paid only once the peer is marked as gone. A closing releases the lane's refunds for pruning, and keeping them would change the rules.

**Test.** `testing/regressions/succession/pruned_refund.py`.
