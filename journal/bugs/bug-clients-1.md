# clients-1, promises-5, known-20: a payment was called invalid, and was made

**How it showed.** One honest replica was cut off and missed the addition of an asset, and another lied. Of ten payments in that asset, four were reported as invalid, and all ten were made.
An independent review of the clients and a check of the promises on real processes both found it, and the project's own journal had admitted a part of it.

**Cause.** A client ends a transaction when f + 1 replicas call it invalid. That is sound only if the honest one among them says something that stays true. An unknown account, destination or asset does not.
Only the first had an exception, and that too ended in "invalid" although the account could still be opened.

**Fix.** The replica now decides which refusals are final, in `LedgerState::may_become_valid`. If the missing account, destination or asset can still be added, it answers "try later", as for a rate limit.
It answers "invalid" if the number is beyond any that can exist, or if its own state is already past the transaction's deadline. The client's lookup of the account is gone.
Governors' orders had the same flaw: see [bug-clients-3.md](bug-clients-3.md).

**Tests.** `a_refusal_is_final_only_if_no_later_state_can_lift_it`, the gateway's test of its routes, and `testing/regressions/clients/invalid_but_paid.py`.

**Cost.** A transaction with a mistyped asset or account number now ends in "cannot tell" (503 at a gateway), with the reason, until its deadline. `tidewater send` checks names and the account before it signs, so it is not affected.
`DECLINED_UNKNOWN_ACCOUNT` is no longer sent, and a client reads it as "try later". Replicas of an earlier release still say "invalid", so the fix holds once all are upgraded. Speed was not measured.
