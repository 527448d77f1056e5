# One damaged bit in an agent's journal voided the later steps, unnoticed

**Found by** the check of the operator's tools at `42474383`. The bit was in a step from before the backup.

**How it showed.** `health` had no warning. The replay then said that no journal had steps 4 to 30, and that the ledger had ended.

**Cause.** A segment ended at its first bad frame, while the writer went on appending to it. Nothing read the frames before a replay did.

**Fix.** The reader searches for the next intact frame, whose result has its step's number, so the format is unchanged. A damaged head costs nothing. The agent checks its segments in the background, reports damage as a gap, and begins a new segment, so that the damaged one can be pruned. It also leaves a segment that was deleted or cut short.

Two things were harder than they looked.

- Most frames refer to an earlier one for the names of their lanes. If that is lost, the reader allows the lanes from which the step took sends. No header depends on the others, though returns may be credited a step later than they first were.
- A user's payload can hold a whole frame, and a torn write is ordinary. A false last step would stop the agent for good. So a frame counts only if the bad one names it, or the steps from it on fill the file, or a later head has its number.

**Cost.** Up to 16 MiB are read and hashed every 2 s, and another 16 every 10 s. `journal` now reads the whole journal. The newest segment comes from the page cache, so damage on the disk alone shows only once it has left that.

**Tests.** `testing/regressions/replays/damaged_journal.py`, and `a_damaged_bit_anywhere_costs_at_most_its_own_step_and_shows_as_a_gap`.
