# A crash between a step's commit and its showing failed two tests

**Found by** CI. The tests of a database's crash and of its failover under load each missed some confirmed payments.

**Cause.** The tests' stand-in for the agent was wrong. A step has become two calls, `commit` and `show`. If the crash fell between them, the stand-in dropped the step's sends and still counted the step as confirmed,
so it did not take them from the next `Open` either. The real agent always executes the result that `Open` returns.

**Fix.** The stand-in counts a step only once both calls have succeeded. A second reading found that this alone would let a failover lose a step whose commit had returned, so a new assertion forbids that.

**Forced** in the test of a crash, with a pause of 40 ms between the two calls: three of four runs failed before the fix, and none of four after it.
