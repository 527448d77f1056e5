# governors-40: `committee show` said "settled" when no validator had answered

**How it showed.** A change was decided, the relayer was down, and the validators were paused. The command showed the old committee as settled, which is an operator's cue to stop the leavers.

**Who found it.** A tester of the operator's tools.

**Cause.** The question for a successor gave the same result for "undecided" and for silence.

**Fix.** It has three results, and "undecided" needs a quorum's word. Without that, no ledger is settled, and the command says that it cannot tell.

**Test.** `testing/regressions/governors/settled_unheard.py`, which failed before.

**Cost.** The command takes a second longer while too few validators answer.
