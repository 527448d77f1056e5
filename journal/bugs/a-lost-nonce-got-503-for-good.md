# The repeat of a lost payment got 503 for good

**Symptom.** On a ledger that an earlier release restored, the POST of a transaction with a nonce from before the restore got 503, which asks for a retry. No retry could succeed. `send` and Python waited for their whole timeout.

**Cause.** A replica must not call such a transaction invalid, since a lost block may have executed it. "Try later" was the only other reason that it had.

**Fix.** Replicas decline it as `NONCE_IN_DOUBT`. Once f + 1 have, a client reports "too old to know", which is 410. That reason is counted apart from "invalid", so a liar cannot turn one into the other. An earlier release's client reads it as "try later".

**Tests.** `upgrade/old_eras.py` requires 410. `a_liar_cannot_turn_a_nonce_in_doubt_into_an_invalid_transaction` checks the counting.
