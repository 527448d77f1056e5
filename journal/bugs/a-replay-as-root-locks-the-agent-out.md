# A replay as root keeps the agent from starting (open)

**Found by** [the reading of the databases' fixes](../reviews/reading-of-the-databases-fixes.md), in 2 of 2 runs. Its id is fix-b-4.

**How it showed.** The agent exited with "Permission denied" for its journal's folder.

**Cause.** The replay creates [the new `lease-lock`](an-agent-interrupted-a-replay.md) as root.

**Fix to try.** Create both locks together, and open an existing one read-only.

**Test.** None is in the project.
