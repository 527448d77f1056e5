# sql-6: no standby took over from an agent whose disk hung

**Found by.** An outside check of `5a7d5a61`.

**How it showed.** With the active agent's syncs blocked, its standby still waited after 60 s, and `/readyz` succeeded.

**Cause.** The standby trusted an answer that came from another thread than the blocked one.

**Fix.** A watchdog probes the thread that makes steps. While that has run nothing for 2 s, the agent refuses diagnostics and is not ready, so the usual takeover follows.

**Test.** `a_standby_takes_over_from_an_agent_whose_disk_hangs`.

**Cost, and what remains.** Four wake-ups a second. A sync that takes over 2 s makes the agent look down for the rest of it.
