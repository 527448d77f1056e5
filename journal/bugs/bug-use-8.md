# use-8: unread output stopped `up` from restarting nodes

**Found by.** An outside check of `5a7d5a61`.

**How it showed.** After Ctrl-S on `up`'s terminal, a dead relayer stayed dead.

**Cause.** Logs and the status display were written by the threads that do the work, which a stalled reader blocked.

**Fix.** Each has a bounded queue and a thread. A caller still waits for its log line, so a crash loses none, but nobody waits once a write has taken 500 ms.

**Test.** `up_restarts_a_node_while_nobody_reads_its_output`.

**Cost, and what remains.** One more thread in each process that logs. A process that exits while its log is stalled loses the queued lines.
