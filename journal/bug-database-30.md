# database-30: after a column's type changed, the agent's session refused every payment

**How it showed.** An owner changed an integer column to `bigint`. Each payment then held its lane for a minute and was refused, although the owner's function worked in any new session.

**Who found it.** A tester of the clients and connectors.

**Cause.** PL/pgSQL keeps its plans, with the types of a record's fields, for a whole session. The agent retried in that session.

**Fix.** An error that has held a lane for five seconds ends the session, once. So no error refuses a message before it has recurred in a new session.

**Test.** `testing/regressions/database/stale_plans_refuse.py`, which failed in two of two runs before.

**Cost.** Each hold of over five seconds interrupts all of that ledger's lanes for one reconnection and replay. A `return` holds no lane, so one that fails for this cause waits until the next session.
