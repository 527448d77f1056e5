# yclient-5: a ledger stood if the agent's role was `NOINHERIT` too

**How it showed.** The owner and the three roles were `NOINHERIT`. After the grant that `install` named, the ledger still made no step beside a healthy standby without a slot.

**Who found it.** An outside check of the clients and connectors.

**Cause.** The fix of [vdb-5](bug-vdb-5.md) named the agent's role without asking whether that passes anything on.

**Fix.** In that case `install` names the logins that have the agent's privileges.

**Test.** `yclient_5_noinherit_agent_role.py`.
