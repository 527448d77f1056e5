# A ledger that was marked as gone while down waits for validators that were removed

**Open.** Such a ledger needs `skip_validator_checks`.

**How it showed.** A check of departures stopped a ledger, closed its lanes, marked it as gone, and replaced two of four validators. Started again with all its data, it never signed. `leaving.md` promises that it does.

**Cause.** Removed members are excused only if the ledger's own state shows that it has left. A ledger that died has seen none of that.

**Fix to try.** In `await_departures`, also excuse them if a verified later committee marks the ledger as gone, and look for one only while a quorum of answers is lacking. A guilty later committee could then lower the quorum of a start to f + 1. This was written, but not compiled or run.

**Test.** `a_ledger_that_was_marked_as_gone_while_down_starts_without_removed_validators`, expected to fail.
