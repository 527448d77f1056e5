# yclient-2: `RESET ALL` undid the connector's settings

**How it showed.** A database's default isolation level was repeatable read, and a trigger of its books ran `RESET ALL`. A payment that arrived while the owner rewrote the table of accounts was refused as `unknown_recipient`.

**Who found it.** An outside check of the clients and connectors.

**Cause.** The connector sets its isolation level and timeouts once for each session. Under repeatable read, the check for a rewritten table compares a snapshot with itself.

**Fix.** Each step ends by putting back those settings that have changed. Start-up options would survive `RESET ALL`, but a connection pool may refuse them.

**Test.** `yclient_2_reset_all_undoes_the_agents_isolation.py`.

**Limits.** The rest of the step that runs `RESET ALL` has the database's default timeouts.
