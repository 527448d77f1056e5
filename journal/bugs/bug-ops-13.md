# ops-13: an old plan abandoned a later loss

**How it showed.** In an outside check of the operator's tools, one governor signed a plan after a loss, which a newer copy then healed. After another loss, one more signature abandoned blocks that the first governor had never seen.

**Cause.** A plan said which ledgers had lost blocks, but not which blocks.

**Fix.** A plan notes when it was written, or the time of the newest lost block if that is later. `order` refuses it for a later block.

**What was rejected.** A height would refuse a good plan whenever a node that was down shows one more block of the same loss.

**Test.** `an_old_plan_abandons_no_later_loss`.

**Cost.** A plan that an earlier release wrote abandons nothing, and must be proposed again.

**Left.** No signature covers that time, so a governor who edits it still succeeds: `an_old_plan_with_an_edited_time_abandons_no_later_loss` is expected to fail. The cure is a bound in the signed abandonment, which changes the protocol's bytes.
Two losses that only the replicas' logs of votes show, from one backup, are not told apart.
