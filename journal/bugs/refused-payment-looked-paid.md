# A refused payment looked paid

**How it showed.** A payment to an unknown account looked like any other in its lane's list and on its transaction's page. A focused row of that list became another payment before Enter was pressed.

**Cause.** The list was read from the source alone. The page was refreshed by position.

**Fix.** The list reads the destination's receipts. They name only numbers, so they count only if the source proves that the applied messages are its own. Rows are refreshed by their ids, and a list keeps its rows while it is in use.

**Tests.** `crates/apps/gateway/tests/browse_faults.py`.
