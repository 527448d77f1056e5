# The audit called an unanswered payment "not sent"

**How it showed.** In a bench that overloaded its gateways, payments that were final but never answered broke "nothing is applied that was not sent" and "a valid transaction becomes final".

**Cause.** The audit matched messages only to senders that had an answer, or had given up.

**Fix.** Such a payment's messages are matched by their bodies. The run still fails, for "a final transaction's sender gets an answer".

**Tests.** `a_final_transaction_without_an_answer_is_called_unanswered_and_not_unsent`.
