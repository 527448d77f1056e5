# yclient-6: a base backup under a standby's name confirms a send

**How it showed.** A standby died, and `pg_basebackup` began to rebuild it under its name. A waiting `ledger.pay` returned at the end of a WAL segment. The primary then crashed, and the old standby was promoted without that send.

**Who found it.** An outside check of the clients and connectors.

**Cause.** PostgreSQL takes any stream with a listed name for a synchronous standby. The agent checks its own commits afterwards, but no code of Tidewater's runs after an application's.

**Fix.** None was tried. A check in `pay`, or a gate that the agent closes, would not reach a commit that was already waiting when the backup began. The guide now says to name a standby only once its copy is complete.

**Test.** `yclient_6_backup_confirms_a_send.py`.

**Fix, in schema 22.** None exists for a waiting send, since no code of Tidewater's runs between PostgreSQL's confirmation and the application. The guide now calls only `sent` safe from a failover. The script shows that the lost send never leaves, and that its repeat pays once.

**A fix does exist (open).** Under `synchronous_commit = remote_apply` a commit waits for a position that only a standby reports, and a send could set that for its own transaction. We tried the setting by hand, with `pg_receivewal --synchronous` under a dead standby's name: `on` confirmed the payment, and `remote_apply` did not.
One connection's payments took 0.48, 0.48 and 1.57 ms, against 0.47, 0.49 and 1.13. But a standby whose replay was paused then held up every payment, as a long query on it would. It is not the default yet, since it has not been measured under load or through a failover. The guide names the setting.
