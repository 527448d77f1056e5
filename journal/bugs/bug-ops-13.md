# ops-13: an old plan abandoned a later loss

**How it showed.** In an outside check of the operator's tools, one governor signed a plan after a loss, which a newer copy then healed. After another loss, one more signature abandoned blocks that the first governor had never seen.

**Cause.** A plan said which ledgers had lost blocks, but not which blocks.

**Fix.** A plan notes when it was written, or the time of the newest lost block if that is later. `order` refuses it for a later block.
At first no signature covered that time, so a governor could edit it. The governors now sign it, and the ledger checks the order's proof against it. Whoever submits the order could still show a block of the first loss, so each node also checks the newest signed header that it knows to be lost.
An outside reading showed that the plan's author could set the time far ahead before anybody signs, so `order` objects to one in the future.

**What was rejected.** A height would refuse a good plan whenever a node that was down shows one more block of the same loss.

**Tests.** `an_old_plan_abandons_no_later_loss`, `a_plan_with_a_future_time_abandons_no_later_loss`, `an_old_plan_with_an_edited_time_abandons_no_later_loss` and `an_order_abandons_no_block_after_its_time_whatever_its_proof`.

**Cost.** A plan that an earlier release wrote abandons nothing, and must be proposed again. The order has a new form, which earlier releases cannot decode.

**Left.** A signature that an earlier release's command gave has no time, and stays valid, since blocks hold such orders. A node does not check a loss that only a certificate shows, or a guilty committee could bar every recovery.
Two losses that only the replicas' logs of votes show, from one backup, are not told apart.
