# ufix-2: a listener misses an outcome from between a restore and its era (open)

**How it showed.** After a second restore, a listener that kept its `last` missed the outcome of the runbook's early `resolve`.

**Who found it.** An outside check of recent fixes.

**Cause.** That outcome is numbered before the new era's offset exists.

**Fix.** None yet. The era's first step could number such outcomes again.

**Test.** `ufix_2_*.py`, which is expected to fail.
