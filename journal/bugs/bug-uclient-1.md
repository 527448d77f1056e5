# uclient-1, uclient-2, uclient-7: a commit's wait passed for a second copy

**How it showed.** A credited payment was gone after a failover, because an unfinished `pg_basebackup` had confirmed its commit, or because the checkpointer had not yet read a new list of standbys, so that no commit waited. And a change feed named `bank` stopped a ledger whose standby was `bank_standby`.

**Who found it.** An outside check of the clients and connectors.

**Cause.** Where PostgreSQL hid the receivers' positions, the fix of [use-2](bug-use-2.md) trusted the commit's wait, unless it saw something else that might have ended that. Its list of such things was incomplete, and it matched names as substrings. It also counted every physical receiver.

**Fix.** That rule is deleted: only a position that is shown counts. An installation or upgrade grants the owner `pg_read_all_stats` if it may, and otherwise names the grant. A slot still shows a position without it. The stream of a base backup is left out, by its temporary slot, or by the name, login and address that it shares with a running backup.

**Tests.** `uclient_1_base_backup_as_second_copy.py`, `uclient_2_unlisted_feed_stops_ledger.py`, `uclient_7_unapplied_list_of_standbys.py` and `hidden_standby.py`. The hidden case of `use_2_change_feed_as_second_copy.py` now gives its standby a slot.

**Cost and limits.** A ledger with neither a slot nor the grant waits until it has one. The grant shows the owner other sessions' queries. The rule for base backups missed a killed one, and [vdb-1](bug-vdb-1.md) has replaced it.
