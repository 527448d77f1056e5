# agent-1: an agent and its standby fenced each other for ever

**How it showed.** With a replay of 5 s, one failed commit was followed by no step in 90 s.

**Who found it.** An independent review of the agent.

**Cause.** An agent is silent during its replay, and the other always waited for the same time before it took the lease.

**Fix.** An agent that is fenced before its first step doubles its wait, with jitter, up to 256 times `takeover_ms`. The wait is reset when either agent is seen to be active.

**Tests.** `an_agent_and_its_standby_go_on_after_a_replay_of_five_seconds`.

**Cost.** If the winner dies before it is active, the other takes over only after its longer wait.
