# yclient-4: nothing named a dead standby

**How it showed.** A database's only standby died. The agent's log and `health` said only that the connector gave no reply.

**Who found it.** An outside check of the clients and connectors.

**Cause.** Each commit waited for the standby, so the check that names the second copy never ran.

**Fix.** If a new connection sees no receiver, and its `Open` has not returned in 18 s, it fails with that cause. Failing at once would turn every start, at which a standby connects a moment late, into an error.

**Test.** `yclient_4_health_names_no_dead_standby.py`.

**Limits.** The step that was under way still ends with "no reply", so the cause is named about 50 s after the standby's death.
