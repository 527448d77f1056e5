# vdb-1: the stream of a killed base backup passed for a standby

**Who found it.** An outside check of the databases.

**How it showed.** A lost standby was being rebuilt on its slot, and `pg_basebackup` was killed. Its child went on streaming the WAL. Once the backup's session was ended, a payment was credited that the promoted standby lacked.

**Cause.** The fix of [uclient-1](bug-uclient-1.md) knew such a stream only by the backup that ran beside it.

**Fix.** The rules about names, logins and temporary slots are deleted. A receiver counts once it has reported three flushes inside segments within half of `wal_sender_timeout`, and at most 5 s. The agent writes to the WAL to bring them about. A backup's stream flushes inside a segment only when the server asks, and at its end.
Ignoring positions at a segment's end would not be enough, since a short timeout makes the server ask. Requiring a replay position would exclude `pg_receivewal`.

**Test.** `vdb_1_ended_base_backup_as_second_copy.py`. The stream in `uclient_1_*.py` now reports each second, since that test could pass for lack of reports.

**Cost and limits.** Each new connection of the agent or of a receiver takes about three more small commits. A receiver that never flushes three times in the window does not count. By reading, a backup whose own session has a `wal_sender_timeout` below the agent's window can still pass.
