# core-5: a relayer's pause was charged fourfold

**Found by.** An outside check of `5a7d5a61`.

**How it showed.** A relayer that was paused for 15 s while it decoded handovers delivered nothing from that source for 54 s more.

**Cause.** The decoding of handovers was charged to a rate limit by the wall clock, so a pause of the process counted as work.

**Fix.** It is charged by the thread's processor time.

**Test.** None fails without the fix, since a script cannot hit the window of a few milliseconds.

**Cost, and what remains.** The pauses between a relayer's confirmations, readings of evidence and pages of its scan are still multiples of wall time, since they measure a ledger's slowness.
