# yclient-1: a base backup counted as the second copy under a lowered timeout (open for a backup's own timeout)

**How it showed.** `wal_sender_timeout` was lowered to 2 s while the agent was connected. The standby died, and its rebuilding began. A payment was credited that the promoted standby lacked.

**Who found it.** An outside check of the clients and connectors.

**Cause.** The fix of [vdb-1](bug-vdb-1.md) read that timeout once for each connection, so the reports that the server asked for passed for prompt flushes.

**Fix.** Each reading of the positions has the timeout, and a receiver's window is the shorter of its first and the current one.

**Test.** `yclient_1_lowered_timeout_lets_a_backup_count.py`.

**What remains.** A backup's connection string can set a timeout that no other session can see. `--own` shows that, and is expected to fail.
Asking for more flushes in a window would only move the limit, and would stop a ledger whose standby is slow. It was not tried.
