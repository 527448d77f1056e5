# safety-12, agent-9: a ledger that had missed a change could prove no outcome on its lane to a newcomer

**How they showed.** An independent review of safety found that such a source's receipt never verified after a missed handover (safety-12).
A review of the agent found that none was given after a restore to before the join (agent-9).

**Cause.** The source built the newcomer's admission from the changes that it had carried out itself, and a recovery leaves a gap in those.

**Fix.** A source with a gap sends only what it has followed. The client puts its own admission in front. If the source gained the newcomer by a recovery in a later epoch, the client also fetches the newcomer's earlier handovers
from whichever ledger shows a valid one. The finished receipt is verified as before.

**Tests.** `a_ledger_that_once_missed_a_handover_can_prove_its_lanes_to_a_later_newcomer`, `a_ledger_whose_backup_is_older_than_a_join_pays_the_newcomer_and_proves_it`, and `receipt_after_missed_changes.py`.

**Cost.** Each such receipt takes one more round trip for each missed handover, and needs one other ledger. Whoever calls `Outcome` without our client must complete the chain too.
