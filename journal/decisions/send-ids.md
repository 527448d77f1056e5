# Send ids go on from the clock

**Problem.** An id must never name two payments, although a restore, a failover or a crash loses sends that no step has taken. Nothing that survives knows their ids. The gate skipped 10⁸ from the sequence, or 10¹⁰ after a replay, and [that failed](../bugs/one-id-for-two-payments.md) whenever two copies skipped from the same place, or the sequence was behind.

| option | verdict |
| --- | --- |
| Keep the end of the range in the gate's row | Mends a copy without the sequence. Two restores still read the same row. |
| A range for each step number | Steps pass 10⁹ in a year or two, so a range of 10⁸ passes 2⁵³ within weeks. A first step that is lost before it is signed has its number used again. |
| Count the agent's sessions in both steps and replays | Needs no clock, but has that last gap too, and skips at each restart of the agent. |
| The greater of the time in microseconds and the old skip | A skip of 10¹⁰ is three hours ahead of the clock, so two restores within that time meet again. |
| The time in nanoseconds | Could keep the old skips, but such ids lose digits in any reader of JSON that uses doubles. |
| The time in microseconds, and the old skip only if that is behind the known ids | **Chosen.** The SQLite example already did this. |

The time is the later of the step's signed time, which never falls, and the server's clock. A database draws far fewer than a million ids a second, so its ids stay behind the time, and a later opening of any copy is above them. They stay below 2⁵³ until 2255.

**What remains.** A copy can reuse an id of a lost copy whose clock was ahead, if it has none of the ids from that time. A new database's first step skips nothing, so that ids begin at 1.
