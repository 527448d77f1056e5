# After an agent's restart, `health` misses a late lane (open)

**Found by** [the reading of the databases' fixes](../reviews/reading-of-the-databases-fixes.md), in 2 of 2 runs. Its id is fix-b-2.

**How it showed.** 8,019 debited payments had waited 32 s, and `health` exited with 0.

**Cause.** `Backlogs` begins empty in each session, and a lane whose taken sends still wait in the agent is not asked.

**Fix to try.** After each step, note every lane that has waiting sends.

**Test.** None is in the project.
