# A slow chain's node made the gateway give 503

**How it showed.** If an EVM chain's node took half a second to answer, the end of a lane's list and every "not yet" of that chain became 503.

**Cause.** A sealer denies a message only after a reading of its chain that began after the question. It waited 2 s for that, but must first end its present reading, and each takes four requests in a row.

**Fix.** The sealer waits for up to 10 s unless its node has failed, and its callers allow for that.

**Tests.** `testing/regressions/evm/slow_node.py`.

**Cost.** While a node hangs without failing, "cannot tell" takes 10 s in place of 2.
