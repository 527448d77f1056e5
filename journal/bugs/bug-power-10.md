# `up` still ended when its standard output was on a full disk (power-10)

**How it showed.** An attempt to break the fix of power-4 gave `up` a standard output that could not be written. It started every node, failed to say so, and ended with all of them.

**Cause.** That fix covered the log, and the text that says that the network is ready is a result.

**Fix.** `up` and `explorer` log the failure and go on.

**Test.** `testing/regressions/power/unwritable_output.py`.

**Cost.** None.
