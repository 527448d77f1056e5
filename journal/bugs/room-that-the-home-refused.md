# Room was shown that the asset's home refused

**How it showed.** `positions` and `limits` showed ten billion of room, while 12.50 was refused as `over_locked`.

**Cause.** The room was the source's view of the cap. Only the home knows how much it has locked.

**Fix.** Each ledger reports its half, and the home tells its locked amount only where it is below the cap. The room is the smaller, less what is in flight. It is 0 on a lane that closes, and unknown while the home does not answer.

**Tests.** `testing/regressions/reads/room_at_home.py`.
