# vdb-5: a ledger stood if its owner was `NOINHERIT`

**Who found it.** An outside check of the databases.

**How it showed.** After the upgrade, a ledger with a healthy standby without a slot made no step, even with the grant that `install` had named.

**Cause.** The fix of [uclient-1](bug-uclient-1.md) read the standbys' positions as the owner. Such an owner gains nothing from `pg_read_all_stats`, and a `security definer` function cannot `SET ROLE`.

**Fix.** For such an owner, `install` grants that role to the agent's role, or names that grant. An agent that has it reads the positions as itself. `GRANT ... WITH INHERIT` would need PostgreSQL 16.

**Test.** `hidden_standby.py --noinherit`.

**Cost.** That agent's login can read other sessions' queries. A slot for each standby avoids the grant.
