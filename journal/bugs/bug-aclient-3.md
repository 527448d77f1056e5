# aclient-3: a template's copy from before revision 1 takes sends

**How it showed.** A backup that `CREATE DATABASE ... TEMPLATE` had made under `bb0e995c` was renamed back, and `install` was run. An account spent a lost payment's value again before the agent had connected. `bb0e995c` does the same.

**Who found it.** An outside check of the clients.

**Cause.** The fix of [sql-7](bug-sql-7.md) knows such a copy by the database's oid. Earlier copies have none recorded, so the revision records the copy's own.

**Fix.** None was tried. Such a copy has the same rows as its original. Closing the gate in every revised database would stop its sends until the agent's next step, as in [zclient-2](bug-zclient-2.md). Make such copies anew after `install`.

**Test.** `a_templates_copy_from_before_the_upgrade_takes_no_send`.

**Fix, in schema 22.** The upgrade shuts [the gate](../decisions/send-gate.md) until the agent's next step.
