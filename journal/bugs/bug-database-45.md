# database-45 and the rest of database-33: what confirms a read during a step

**How it showed.** While replies on the agent's writing connection were late, a gateway said "not applied yet" of a payment that the database's views showed (database-45). An agent whose connector is behind a socket answered almost nothing while its steps took over two seconds (database-33).

**Who found it.** A tester of the clients, who attacked the fixes of [database-28](bug-database-28.md).

**Cause.** The check beside a step asked only whether the lease was current, and not whether the agent had seen the last step. A connector behind a socket had no such check.

**Fix.** The PostgreSQL connector checks both. For any other, the agent reads the log of steps, which every connector allows beside a commit: the step that it shows must be there, and no later one.

**Tests.** `an_agent_answers_during_a_long_step_until_that_step_is_committed`, and `testing/regressions/database/not_yet_after_credit.py`.

**Cost.** Behind a socket, a question during a long step waits for a quarter of a second and two reads.
