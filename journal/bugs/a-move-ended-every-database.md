# Moving a stopped network ended every database in it

**Found by** the check of the operator's tools at `42474383`, which moved a network as `damage.md` said. It needed no fault.

**How it showed.** The reference ledgers went on. Each agent asked for its operator's word, and said that no word counted. No setting or restart helped.

**Cause.** A copied `last_signed` needed a word, and a word needs validators with their own logs. A moved validator regains its standing by reading the ledger's newest header, which the waiting agent does not show. Replicas had a proof of a move, and agents had none.

**Fix.** An agent has that proof too: its journal ends at its mark, and no other agent came after it. [The decision](../decisions/moving-an-agent.md) says why it still needs the word, and what that costs.
A word that was left beside an active agent is now removed within five seconds, so that it cannot confirm a later copy.

**Tests.** `testing/regressions/moves/whole_network.py`, and `beside_a_dead_ledger.py` for what the first fix left. `stale_copies.py` beside it has three copies that are still refused, even with the word. The simulation plays moves, and catches the planted bugs `cannot-move` and `moves-without-its-mark`.
