# An upgrade had to drop every vote log (power-12)

**How it showed.** An attempt to break the fix of agreement-1 upgraded a network under `up`. It refused to start, and the documented way, one node at a time without its log, cannot be followed there.

**Cause.** That fix refused logs of version 3, because a payload can pass for a record in them.

**Fix.** A validator and a replica convert such a log at their start, and replace the file atomically. The conversion follows consecutive records from a snapshot at the start of a segment, so a snapshot
that a payload spells elsewhere is ignored. A log with a gap or a missing marker is still refused, unchanged.

**Tests.** `every_live_record_is_kept_no_forged_one_is_and_a_damaged_log_is_left_alone`, and by hand `testing/regressions/power/upgrade_from_old_binary.py`, which needs the older binary.

**Cost.** The log is read twice at each start, not measured. There is no way back to the older release. A ledger that forged records before the upgrade can still make one look like a gap, or like the
next record, and so have that log refused.
