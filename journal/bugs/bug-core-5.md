# core-5: a relayer's pause was charged fourfold

**Found by.** An outside check of `5a7d5a61`.

**How it showed.** A relayer that was paused for 15 s while it decoded handovers delivered nothing from that source for 54 s more.

**Cause.** The decoding of handovers was charged to a rate limit by the wall clock, so a pause of the process counted as work.

**Fix.** It is charged by the thread's processor time.

**Test.** None fails without the fix, since a script cannot hit the window of a few milliseconds.

**The same cause elsewhere.** A relayer rests for a multiple of each answer's time between its confirmations (2), pages of its scan (3) and readings of evidence (8). Those measure a ledger's slowness, so processor time does not serve.
They now use [the validator's clock](bug-agreement-4.md), for which a pause of the process counts as 0.2 s at most. It has moved to the transport, and also counts the last part of a tick, so a validator rests up to 0.4 s longer after a slow peer.
The three tests `a_relayers_pause_does_not_delay_…` jump the clock by a minute during a request. By the wall clock the relayer then rested for 2, 3 and 8 minutes.
