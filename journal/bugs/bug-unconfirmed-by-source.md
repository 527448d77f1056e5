# `status` called a message applied without saying that its source had not confirmed it

**Found by.** A reading of when a forgery can be disputed.

**Cause.** While a source is silent, a status shows the receipt of whichever bytes its destination applied. Nothing can contradict a forgery then, and the status did not say so.

**Fix.** `confirmed_by_source` is true only if the source shows those very bytes, or its own receipt of their outcome. Otherwise the command and the explorer call the message unconfirmed by its source.

**Test.** `answers/unconfirmed_by_its_source.py` in `testing/regressions`.

**What remains.** No evidence disputes such a forgery until its source signs a later header of the same era. Two more refutations are possible, and neither is built:

| refutation | the rule that it needs | what stops the lane today |
| --- | --- | --- |
| A new era's first header | A certificate of the old era at or above that header's height conflicts with it. That is sound only once no ledger can abandon a signed block, and never after a fork's recovery. | The end of the era, which a relayer submits within seconds. The adoption then reopens every forged number. |
| The governors' statement of a halt | They sign the last checkpoint with a later time. Only `TimeFell` may hold against it, or it would freeze the ledger once that runs again. | A pause, by each destination's governors. |

Each is a new form of evidence, and so changes the specification, the vectors and all three verifiers.
