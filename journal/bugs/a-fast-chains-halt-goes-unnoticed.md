# `health` passes for a halted chain whose clock is fast

**Found by** a check of the fix for a chain's slow clock. With the chain 300 s fast and halted for 40 s, `health` exited with 0, and said that every ledger is producing blocks. `42474383` does the same.

**Cause.** A sealer reports the later of its own clock and the header's time as the next block's, so the block's age is 0 until real time has passed it. Only a slow chain is corrected.

**Open.** To try: use the measured difference in both directions. It has no test.
