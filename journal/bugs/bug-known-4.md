# known-4: one step of an agent's wall clock stopped its outbound lanes

**How it showed.** The clock was an hour fast for 3 s. The next payment was still `sent` 130 s later, in a block that was dated an hour ahead.

**Who found it.** The project's documents admitted it in general, and a reading of them reproduced it.

**Cause.** A block's time came from the wall clock, and never falls.

**Fix.** The agent reads the wall clock once, and then follows the monotonic clock. The validators' median corrects it before a session's first step, and once a minute. `health` still reports a wall clock that is wrong.

**Tests.** `testing/regressions/known/agent-clock-step.sh`.

**Cost.** After a suspension of its machine, the agent's time is behind until the next poll of the validators.
