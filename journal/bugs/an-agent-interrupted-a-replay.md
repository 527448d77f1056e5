# An agent could take the lease from a replay

**Found by** the recorded check, in which a replay was interrupted, and traced by the review of `42474383`.

**Cause.** The agent looked at the journal's lock, dropped it, read the store, and only then took the lease. A replay that began in between was fenced. An agent that a replay had fenced also took it for a rival, and backed off: delivery resumed after 7 s and after 15.6 s.

**Fix.** The agent looks at the lock and takes the lease under a second lock, for which a replay waits once. Holding the journal's own lock would have been simpler, but a replay would then call an agent active whose `Open` waits for a standby.
Only an agent makes that lock's file. At first a replay did too, and one that ran as root then kept the agent out.
An agent that finds its journal locked does not count a lost race.

**Test.** `testing/regressions/replays/agent_starts_with_the_replay.py`.
