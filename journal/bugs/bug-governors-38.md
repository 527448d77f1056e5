# governors-38: `health` passed while the outgoing committee had lost its quorum

**How it showed.** Two leavers of four went down before the handovers were certified, so no lane could move. `health` said that four of four were voting, and exited with 0.

**Who found it.** A tester of the operator's tools.

**Cause.** It polled only the newest committee.

**Fix.** It also polls the oldest committee that each ledger still needs, names that committee's silent members, and reports the least margin. `/v1/health` has the new field `outgoing`.

**Test.** `testing/regressions/governors/health_of_leavers.py`, which failed before.

**Cost.** One more poll for each reading during a change. An outgoing member that answers counts as voting, whatever its lag.
