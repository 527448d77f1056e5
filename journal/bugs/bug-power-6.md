# An erased vote key came back after a failed sync (power-6)

**How it showed.** An attempt to break the fix of power-1 failed the sync of the zeros with which a leaver overwrites its key. After a restart and a reboot, the file held the secret again.

**Cause.** A start that found the marker and an unreadable key took the erasure for done.

**Fix.** If that file is empty or begins with a zero, the start erases it again.

**Test.** `testing/regressions/power/erased_key_returns.py`, on the model of the disk.

**Cost.** None.
