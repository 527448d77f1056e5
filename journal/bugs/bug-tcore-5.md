# tcore-5: closing a lane forgot refused payments

**How it showed.** In [an outside check of the runbooks](../reviews/runbook-check.md), london paused its lane from frankfurt, which then refused three payments and died. `limits close` exited with 0. The 300 EUR became neither refunds nor claims, and `positions` counted them as owed to frankfurt.

**Cause.** A reference ledger pruned what its peer had confirmed, even if the refund had not arrived. `limits close` then began after the pruned messages, in silence. An agent did wait for outcomes.

**Fix.** The agent's rule is now `RelayState::first_kept`, and serves both. It changes no block's execution. `limits close` no longer passes over pruned messages unless `--from` says so, which covers an earlier release's pruning and the rule's bound.

**Tests.** `tcore_5_close_forgets_refused_payments.py`, and `a_refused_payment_is_kept_until_its_refund_has_arrived` on the host. The command's refusal has no test.

**Cost.** While a lane is paused, its reverse keeps up to `lane_limit` more messages, whatever their size.
