# A listener never hears of a credit after a replay (open)

**Found by** the check of the operator's tools at `42474383`. Its id is ops-9.

**How it showed.** A credit was unposted when its server was lost. The replay posted it under step 66, and the listener was at 67.

**Cause.** The journal does not record that an effect was left unposted, so a replay applies it in its first step.

**Fix to try.** Record unposted effects in the step's result, and keep them unposted in a replay.

**Test.** None is in the project.
