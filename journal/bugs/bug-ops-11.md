# ops-11: `adopt` and `limits skip` waited for each other

**How it showed.** An outside check of the operator's tools restored a destination from before its source's recovery, and from before that source's oldest message. `adopt` said "too old to know", and `limits skip` needs the adoption.

**Cause.** An adoption proves that the lane resumes at a prefix of the source's tree. The command took that proof from the next message, which was pruned.

**Fix.** It then takes the head from the destination's header, and asks the source for a consistency proof, which outlives the messages.

**Test.** `testing/regressions/ops/ops_11_gone_lane_cannot_adopt.py`.

**Cost.** None.

**What remains.** By reading, the lane still stands if the source has no such proof. It keeps them only from the ends of its blocks, and a backup may have applied part of one.
