# database-30: after a column's type changed, the agent's session refused every payment

**How it showed.** An owner changed an integer column to `bigint`. Each payment then held its lane for a minute and was refused, although the owner's function worked in any new session.

**Who found it.** A tester of the clients and connectors.

**Cause.** PL/pgSQL keeps its plans, with the types of a record's fields, for a whole session. The agent retried in that session.

**Fix.** An error that has held a lane for five seconds ends the session, once. So no error refuses a message before it has recurred in a new session.

**Test.** `testing/regressions/database/stale_plans_refuse.py`, which failed in two of two runs before.

**Cost.** Each hold of over five seconds interrupts all of that ledger's lanes for one reconnection and replay. A `return` holds no lane, so one that fails for this cause waits until the next session.

**What failed on the way (database-32).** A tester of this fix widened the column later than that one reconnection, and the payment was refused all the same. An error now refuses only after it has recurred in a session that began once the hold's limit had passed. `widened_during_a_hold.py` shows it.
An error of bad data that had refused once still refused at once for an hour, in the same session, even after its column was widened. `Open` now takes a checksum of all columns' types, and a step that would refuse for an overdue error first compares it, and ends the session if it differs.
`bad_data_that_has_outlasted_its_hold_is_applied_after_its_column_is_widened` failed before. That costs one reading of the catalog in each such step, and one reconnection after each change of the tables.
