# `up` ended when one node could not be started (governors-19)

**How it showed.** A check from outside moved the program's file away for three seconds while one validator died. `up` exited, with all its nodes.

**Cause.** A failure to spawn a node was an error of the whole host.

**Fix.** After the host's first start, the failure is logged, and the node is tried again a second later.

**Test.** `testing/regressions/governors/node_cannot_start.py`.

**Cost.** None.
