# uclient-3: `RESET ALL` in a trigger that rejects payments stopped the agent

**How it showed.** A trigger ran `RESET ALL`, and rejected every second payment of a batch with `raise insufficient_privilege`. The agent exited as misconfigured after each start.

**Who found it.** An outside check of the clients and connectors.

**Cause.** The fix of [sql-15](bug-sql-15.md) keeps the connector's answers in a setting. The search in one pass keeps the calls that pass, and with them their `RESET ALL`. The next rejection found no answer, and reached the connector as an error of class 42.

**Fix.** `call_owner` reads the answers before the owner's code runs, and sets them again after each call that it keeps.

**Test.** `uclient_3_reset_all_forgets_raises.py`.

**Cost.** One assignment for each call of the owner's function.
