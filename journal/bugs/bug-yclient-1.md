# yclient-1: a base backup counted as the second copy under a lowered timeout

**How it showed.** `wal_sender_timeout` was lowered to 2 s while the agent was connected. The standby died, and its rebuilding began. A payment was credited that the promoted standby lacked.

**Who found it.** An outside check of the clients and connectors.

**Cause.** The fix of [vdb-1](bug-vdb-1.md) read that timeout once for each connection, so the reports that the server asked for passed for prompt flushes.

**Fix.** Each reading of the positions has the timeout, and a receiver's window is the shorter of its first and the current one.

A backup's connection string can also set a timeout that no other session can see. So a stream with the temporary slot that `pg_basebackup` makes by default is left out, however often it flushes.

**Test.** `yclient_1_lowered_timeout_lets_a_backup_count.py`, with `--slot` for the server's timeout and with `--own` for the backup's. The first has a named slot, since the rule about temporary ones would hide its bug.

**What remains.** With a named slot and a short timeout of its own, a backup's stream looks like a `pg_receivewal --synchronous`. `--own --slot` shows that.
Looking for a running backup beside the stream has failed before, in vdb-1. Asking for more flushes in a window would only move the limit, and would stop a ledger whose standby is slow. That was not tried.

**Fix, in schema 22.** Only a receiver that [reports a replay position](../decisions/send-gate.md#the-second-copy) counts.
