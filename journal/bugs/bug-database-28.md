# database-28: an agent that had been replaced went on answering

**How it showed.** The active agent was cut off from its database, and the standby took over. For up to 30 s a gateway that still reached the old agent said "not yet" of one credited payment, and "displaced" of another.

**Who found it.** A tester of the clients and connectors.

**Cause.** The lease fenced writes and not reads, and one agent is its ledger's whole quorum.

**Fix.** As with Raft's ReadIndex, an agent first waits for a `Poll` or `Commit` that began after the question. That applies to "not yet", the newest header, the status and every read of the relay's state. After two seconds it answers "unavailable". A question makes an idle agent poll at once, at most every 5 ms.

**Test.** `testing/regressions/database/replaced_agent_answers.py`, which failed in three of three runs before.

**Cost.** Those answers take one more round trip to the store, or up to two steps under load. That was not measured. While steps take over a second, or the store is down, the agent may not give them. A timed lease would have been faster, but it would rest on clocks.

**What failed on the way (database-33).** A tester of this fix found that an agent with steps of over two seconds answered nothing, so its lane could not be paused during a flood. The PostgreSQL connector now checks the lease on its reading connection, beside the step, and `answers_during_long_steps.py` shows it.
A connector behind a socket takes one such call at a time. There the agent [reads its log of steps](bug-database-45.md) instead.
