# database-5: an agent that was limited to three connections never reconnected

**How it showed.** After one lock timeout, the agent's own idle connections kept it out for good.

**Who found it.** A check of databases from outside, on real processes.

**Cause.** The connector kept a failed session until it had opened the next.

**Fix.** `Open` first closes the old writer and reader. The watcher's connection is kept if it is to the same server, and the reader connects only after `Open` has ended any earlier writer.

**Tests.** `an_agent_that_may_have_three_connections_can_open_again`, and `testing/regressions/database/three_connections.py`.

**Cost.** A failed `Open` now also ends the session before it.
