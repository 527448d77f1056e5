# A network that a power cut had stopped could not be moved

**Found by** the check of the operator's tools at `42474383`, with the model of a power cut.

**How it showed.** After the cut and a `cp -a`, the reference ledgers refused to sign, and `vouch` was barred. In place, they started.

**Cause.** The high-water mark was made to raise alarms, so it was never synced. It later became the proof of a move. A cut lowered it, and a log that ends beyond its mark is from another time.

**Fix.** A replica's and an active agent's marks are synced before the next record is written. A log beyond its mark is still refused.
A start that failed had the same effect, since opening a log adds a record: two failed starts left it beyond its mark. A log that ends at its mark now raises it from the moment that it is opened.

**Cost.** One more sync for each view and step, [beside the work on the next](../decisions/moving-an-agent.md#the-marks-sync).

**Test.** `testing/regressions/moves/whole_network.py --cut`.
