# `nodes stop` reported a running node as stopped (nodes-stop)

**How it showed.** `public_after_change.py` failed once in CI, on a loaded machine: the public did not reach a validator that had joined, while the others saw it vote. The script stops a new candidate as soon as its log exists,
gives it a public address, and starts it again. The failure did not recur in four repeats, so this cause was found by reading, and then shown by itself.

**Cause.** `nodes stop` waited only until the node was missing from the file of process ids. `up` writes that file after it has started a node, so for a node that was just starting the command returned at once. If `nodes start` followed
before `up` had looked again, the node was never stopped, and kept its old configuration. An operator could likewise have copied or removed the data of a node that still ran.

**Fix.** `up` confirms in the stop marker that it has killed the node, and `nodes stop` waits for that too.

**Test.** `testing/regressions/plain/stop_of_a_starting_node.py`. `public_after_change.py` is unchanged.

**Cost.** `nodes stop` times out against an `up` of an older release, although that stops the node.
