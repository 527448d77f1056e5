# A status said that neither ledger answers, beside a healthy destination (governors-101)

**How it showed.** A tester of the governors' commands froze a lane and stopped its source. The status of an applied number was 503, "neither ledger answers", where the documents say `unknown`.

**Cause.** With no header of the source, every failure to resolve the message was taken for the destination's silence. On a frozen lane it fails for want of the source alone.

**Fix.** That error is given only if the destination does not show the lane either. Otherwise the stage is `unknown`, with the cause `source`.

**Test.** `governors/frozen_lane_source_down.py`, which failed before.

**Cost.** None.
