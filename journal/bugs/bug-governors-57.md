# governors-57, governors-58, governors-60, governors-61: `recovery trust` took any plan, and none could be taken back

**How they showed.** A tester of the fixes of governors-39 and safety-28 found all four on real processes.
- A plan that was trusted, and then refused because a ledger had joined meanwhile, voided every proof about that ledger for good (governors-57).
- After a slip between two plans of one epoch, the one that the ledgers had could not be trusted again (governors-58).
- A draft that was never used took the nodes back to validators that had left since (governors-60).
- Operators could not return from a trusted plan to the sitting committee (governors-61). In the last three cases every lane stood.

**Cause.** The command compared a plan only with the earlier anchors, and never with the chain or the ledgers. Every anchor stayed in the file, where the highest epoch always won and each anchor overruled admissions.

**Fix.**
- The command surveys the ledgers. It refuses a plan that is no later than the folder's chain, unless it is on that chain or a ledger has it. Silence is no objection, so a recovery does not wait for a ledger.
- With `--override` the plan becomes the anchor whatever its epoch, and the later anchors are withdrawn. A plan also replaces its rival of the same epoch. Commit votes are remembered across anchors, so going back is safe.
- A new plan withdraws the anchors that never took effect: no ledger is on their chains, most are on an earlier one, and their committee has decided nothing.
- Withdrawn anchors are listed in a second file. A validator goes back to an earlier epoch only from one of those, so neither an old plan nor an old copy of `KEY.anchor` brings back a removed committee.

**What we rejected.** The verifier could ignore an anchor when a later one confirms the entry. A replaced quorum could then admit that entry again with a committee of its own, which is safety-28.
Going back without `--override` whenever most ledgers have the plan would let a repeated old plan undo a recovery during its delay, which is governors-39.

**Tests.** `refused_plan_voids_proofs.py`, `rival_plans.py`, `trust_of_an_old_draft.py` and `trust_taken_back.py`. The first, second and last pass `--override` for the mistaken step, which is now refused without it.

**Cost.** The command waits some seconds for a silent ledger (not measured). A folder no longer takes an older plan that it has never trusted: copy `network-ID.anchor` instead.
A running process replaces added ledgers and assets only for an anchor of a later epoch, so the command asks for a restart when it withdraws a plan that has any. A verifier that is offline keeps an unused anchor until it gets a new copy of that file.
