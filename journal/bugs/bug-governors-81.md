# governors-81: a send that the lost history had returned left after a restore

**How it showed.** A database's send waited in the backup. It was then returned, because the cap had been lowered, and its application paid again with another reference. After the restore the first send left too, and the payee had both.

**Who found it.** A tester, [by reading](bug-governors-80.md).

**Cause.** A returned send reaches no other ledger, so only the lost store had a record of it. The agent let every send leave that matched no lost message, unless the destination had pruned blocks.

**Fix.** A lane's reconciliation puts every unmatched waiting send in doubt. A later `limits debit` does not, since the agent would otherwise doubt the new sends in its queue.
The owner had only two answers to a doubt, "delivered" and "send it". The runbook now has a statement for the third, which returns the send. It is no function, because that would need a new version of the schema.

**Tests.** `a_waiting_send_that_the_lost_history_had_returned_is_not_paid_as_well` plays the case. The others are `a_send_that_the_lost_history_may_have_returned_does_not_leave`, `a_later_order_to_debit_puts_no_send_in_doubt` and `the_guides_statement_returns_a_send_that_is_in_doubt_once`.
Two older tests expected such a send to leave by itself: see [the changed checks](../reviews/changed-checks.md#sends-that-wait-during-a-restore).

**Cost.** After every restore the owner resolves each waiting send that the reconciliation does not list. That includes those which an application made between the restore and the reconciliation, against the runbook.
No format changed. But a step that let such a send leave under the old rule replays differently, so an agent that was reconciled must store a snapshot before it is upgraded, as [the changelog's steps](../../CHANGELOG.md) ask anyway.

**What was rejected.** Sparing the sends that were made after the restore needs the time of the last lost step. The validators know only the last checkpoint, and a step that returns a send need not be one.

**Since then** [a restore abandons no step](../decisions/one-history.md), and the tests that needed one to do so have gone.
