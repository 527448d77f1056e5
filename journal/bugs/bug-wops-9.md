# wops-9: `nodes start` said "running" of a node that ended at once

**How it showed.** An outside check of the operator's tools started a node that refused to run. The command listed it as running.

**Cause.** It waited only for a process id.

**Fix.** It then watches each node until that answers at its metrics port, which a replica does only once its store is open. A node that ends before is listed as `restarting`, with the path of its log.
The exit status stays 0, because `up` goes on restarting the node, and a script may start one whose fault is about to end.

**Test.** `testing/regressions/ops/wops_9_started_node_ends.py`.

**Cost.** The command takes as long as the node's start, and at most three seconds more than before. A node that ends later than that is still listed as running.
