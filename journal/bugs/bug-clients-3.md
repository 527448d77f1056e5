# clients-3, agent-4, known-8, governors-1, governors-10, agent-10: pay-outs, claims and orders

**How they showed.**
- A pay-out timed out and said that repeating it was safe. The repeat took the next order's number, and paid 40 EUR for a claim of 20 (clients-3 and agent-4, from independent reviews of the clients and the agent).
- The only record of who was owed a suspended refund was a receipt, which is pruned after ten minutes (known-8, from the project's own documents).
- An executed order was called invalid once its lane had taken another, and was then ordered again (governors-1). Two orders for two equal claims had the same bytes, so both were reported and one was paid (governors-10).
  A check of the governors' commands on real processes found both.
- A pay-out that a connector refused was presented to it 98 times, and reported as "it still may" (agent-10, from the review of the agent).

**Cause.** A suspense account was only a sum, so a pay-out had no identity. A lane remembered only its last order. And replicas called an order invalid for reasons that a later state can lift, which f + 1 of them made final.

**Fix.** Each suspended refund is now a numbered claim in the host's state, on every kind of ledger. `PayOut` names one claim and settles it, `Dismiss` drops claims, and `limits claims` lists them. A lane with 65,536 open claims pauses.
A lane remembers its last 4,096 orders, and says that it cannot tell about an older one. A replica answers `INVALID` to a governors' order only for the errors in `VerifyError::voids_order`, and `UNDECIDED` otherwise.
A client believes that only from a quorum. A command that cannot tell keeps the signed order in a file, and advises only those bytes. An agent remembers for ten seconds that its connector refused a pay-out, and says so.

**Tests.** `tests/host/claims.rs`, `a_stale_replica_and_a_liar_cannot_refuse_an_order_that_the_others_executed`, and in `agent_limits` the tests `repeating_a_pay_out_as_its_command_advises_pays_once`,
`the_claim_on_a_suspended_refund_outlasts_pruning` and `governors_are_told_that_the_ledger_refused_their_pay_out`. On real processes: `pay_out_twice.py`, `executed_order_called_invalid.py` and `two_claims_one_payment.py`.
The reproductions now name a claim, and the one about pruning reads the list of claims, because the receipt is still pruned.

**Cost.** Each claim takes an order of its own. A lane can hold up to 7 MB of claims and 128 KiB of digests. A user of a database who closes an account with 65,536 refunds in flight pauses a lane until the governors act. Speed was not measured.

**Formats.** `LimitChange` has the new tags 6 and 7. Tag 3 is executed in a block, but not admitted. `Pause` has tag 3, and `SubmitResult` has `UNDECIDED`. A replica's snapshot has version 6. Version 5 and an agent's earlier snapshot are still read,
and each suspense account in them becomes one claim without an account. Replicas that start this release from different snapshots may number their claims differently, so stop all of a ledger's replicas before upgrading any.

**What failed on the way.** See [bug-governors-30.md](bug-governors-30.md).
