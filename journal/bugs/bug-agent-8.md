# agent-8: the agent never left a hung connector

**How it showed.** With the old connector hung and a new one on the same path, no payment moved in 100 s.

**Who found it.** An independent review of the agent.

**Cause.** The socket's connection was replaced only when it closed.

**Fix.** Each `Open` makes a new connection.

**Tests.** `an_agent_leaves_a_hung_connector_for_the_one_that_replaced_it`.

**Cost.** None.
