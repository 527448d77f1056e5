# governors-42: a leaver never erased a vote key that was read-only

**How it showed.** A validator whose key had mode 0400 failed at every start after it had left, and the key stayed on the disk.

**Who found it.** A tester of the operator's tools.

**Cause.** Erasing opens the file for writing, and gave up when that was denied.

**Fix.** It first makes the file writable for its owner. A key that another user owns still gives the error.

**Test.** `testing/regressions/governors/read_only_key.py`, which failed before when run as root, where it runs the leaver as another user.

**Cost.** None that we know of.
