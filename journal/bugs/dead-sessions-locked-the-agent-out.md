# The agent's dead sessions locked it out of its database

**Found by** the check of the connectors at `42474383`.

**How it showed.** After a partition of 15 s, an agent with the documented three connections got "too many connections for role" for as long as it was watched. Without a limit, 32 partitions filled the server.

**Cause.** Only the agent's end of a connection had keepalives. The server first probes a silent client after two hours.

**Fix.** The agent, `install` and `prune` give the server the keepalives and the timeout of their own end, and a step sets them again after an owner's `RESET ALL`. The payment now arrives 1 s after the heal, and the server has three sessions.

**Cost.** The server also drops an agent that reads nothing of a pending answer for 4 s. A proxy that keeps the server's side alive needs its own timeouts.

**Tests.** `the_server_gives_up_a_silent_agent_as_soon_as_the_agent_would_even_after_a_reset_all`, and the soak `sends/partition.py`, which needs nft.
