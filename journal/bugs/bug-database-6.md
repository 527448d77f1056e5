# database-6 and promises-11: a standby on the same machine never took over from a hung agent

**How it showed.** With the active agent paused, the standby logged "Address already in use" for as long as the pause lasted.

**Who found it.** Two checks from outside, on real processes.

**Cause.** The paused agent kept the port, and an agent that cannot listen takes no lease.

**Fix.** The agent that listens holds a POSIX lock on a file beside `last_signed`, and touches it ten times a second. A standby that hears no answer and cannot listen watches that file for `takeover_ms`. If it is not touched, the standby kills the process that the kernel names as the lock's holder. Sharing the port would have sent callers to the hung process.

**Tests.** `testing/regressions/database/paused_agent.py`.

**Cost.** Such a takeover takes twice `takeover_ms`. Both agents must run as one user, and see each other's processes.
