# The gate opens only in a run of the server that the agent has checked

**Problem.** A restored database has forgotten debits and keys. If it takes sends before its agent has checked it, an account spends a lost payment's value again. The [first gate](second-copy.md) tried to tell a restore from a restart, so that a restart needed no agent. Each check found another tool that it missed: `rsync -a` in place, `rsync --inplace`, `TEMPLATE`, and a disk's snapshot.

**No sign can exist.** A server that starts on a disk's snapshot reads the same bytes as one that starts after a power cut at that instant. So any rule that lets the second send lets the first.

| option | verdict |
| --- | --- |
| More tests of file times | Cannot see a snapshot. They needed `pg_stat_file` from a superuser, and three calls of it in each step. |
| A lease that the agent renews, and that expires by the clock | Catches a snapshot of memory too, but only one older than the lease. It trusts a clock, and refuses sends whenever the agent is down. |
| The server's start time, the database's id and the row's version | **Chosen.** It compares only for equality, and needs no privilege. The agent may be down for any time while the server runs. |

**Cost.** After each restart, new sends fail with 55000 until the agent's next step. Applications already had to repeat that error after a failover. A session that planned its first send while the gate was shut reads the gate's row in full at each later send. That cost was not measured.

**After a replay the gate waits for the owner too.** The applications' own tables went back with the database, so an application would pay an invoice again under a new key. Only the owner can mend those tables. The agent's steps go on meanwhile, so no other ledger waits for that.

**Send ids.** A restart may be a rollback that lost waiting sends, so ids then [go on from the clock](send-ids.md).

**What remains.** A snapshot of a server's memory keeps the start time, and takes sends until the agent connects. None of them leaves before the replay. One that has a recorded id or key stops the replay until the owner cancels it, and one that has spent a recorded send's value leaves an [unposted](unposted-entries.md) debit.

## The second copy

The agent used to count a receiver's flushes, to tell `pg_receivewal` from a base backup's stream. A backup with a named slot and a short timeout of its own still passed. Only a standby reports a replay position, so that is now the whole test, and the journal replaces `pg_receivewal`. A replication slot does not show that position, so `pg_read_all_stats` is always needed.

A server without a standby used to end the agent, which then had to be started by hand after a failover to the only standby. The agent now waits, and gives the same message in its log and to `health`.
