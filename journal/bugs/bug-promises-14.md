# promises-14: a lane from a newcomer was denied until its destination had the change

**How it showed.** A ledger was down during a join, and came back. Until a relayer gave it the change, `limits resume` said "no such lane", and a status blamed too few replicas while all four answered.

**Who found it.** The check of the promises from outside.

**Cause.** The command took the lane's absence from a reply as final. The status had one wording for every failure of the destination.

**Fix.** The command waits for the lane until its timeout, and says what the ledger lacks. The status names the missing change, and the relayer.

**Test.** `testing/regressions/plain/lane_before_handover.py`, which failed before.

**Cost.** None that we know of.
