# While a destination was down, an unlisted key's `status` was answered

**How it showed.** In a private network the recorded check got the stage `unknown`, with the block that sent a payment, where `not allowed to read` was due. All of that is in the public headers, but an operator was not told that the key is unlisted.

**Cause.** A status passed on only the refusal of its lookup, which begins at the destination. The source's refusal counted as silence.

**Fix.** If the lookup fails, the source is asked whether the key may read the lane.

**Cost.** One more request for a status while its destination is silent.

**Test.** `answers/silent_destination.py stranger`.
