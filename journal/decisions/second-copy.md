# A database's second copy, and the sends of a restored one

[A later decision](send-gate.md) has replaced the tests of file times and the counting of flushes.

**Problem.** A database that goes on without steps that it signed loses or makes money in ways that only its governors can mend. Nothing required a standby. And a restored database took sends at once, so an account could spend a lost payment's value again unless the owner remembered to stop the applications.

**The second copy.** Each step checks `synchronous_standby_names` in its own transaction, so emptying the setting stops the agent too. The number of connected standbys is not checked: without one, commits wait, which is safe.
A socket connector declares its copy in `Poll`. `Open` would be the natural place, but its reply is hashed into a block.

**Recognising a copy.** Sends must still be accepted after a restart while the agent is down.

| sign | verdict |
| --- | --- |
| `pg_postmaster_start_time()` | Catches everything, but also every restart. |
| An unlogged table | Is emptied in a base backup, but also by a crash, and survives a cold copy. |
| The row's table and `xmin`, and the timeline | Used. They catch dumps, point-in-time recovery and promotion. |
| The change time of `PG_VERSION` | Used where a superuser has granted `pg_stat_file`. It catches base backups and `cp -a`. A `chown` gives a false alarm, which the agent's next step ends. |

A disk's snapshot shows none of these. There the agent closes the gate when its restore check fails, and earlier sends become `in_doubt`. A promoted synchronous standby looks like an asynchronous one, so it too waits for one step.

**Lost payments** block only their own senders. Blocking the whole ledger would add no safety, and a late `limits debit` would then stop every payment until the owner acted.
The agent does not debit them through the owner's function, which may refuse an overdraft that a lost payment must be allowed to cause.
