# `status` called a message applied without saying that its source had not confirmed it

**Found by.** A reading of when a forgery can be disputed.

**Cause.** While a source is silent, a status shows the receipt of whichever bytes its destination applied. Nothing can contradict a forgery then, and the status did not say so.

**Fix.** `confirmed_by_source` is true only if the source shows those very bytes, or its own receipt of their outcome. Otherwise the command and the explorer call the message unconfirmed by its source.

**Test.** `answers/unconfirmed_by_its_source.py` in `testing/regressions`.

**The dispute.** The source's governors sign a halt: no block of this era above this height has a time before that one (rule 10.8). Only `TimeFell` holds against it, so it cannot freeze the ledger once that runs again.
It lets them stop their ledger's outbound lanes at once, where a recovery takes a day. A first version also let the source count it as a freeze, which ends a recovery's delay, so a thief of the governors' keys could have skipped that. A reading found it.

**Not built: a new era's first header as a refutation.** A certificate of the old era at or above that header's height would conflict with it. But a recovery's proof does not say whether signed blocks were abandoned.
So each past restore that lost a block, and each fork's recovery, would yield a dispute against honest validators. The end of the era already stops the lane, and a halt disputes the forgery.
