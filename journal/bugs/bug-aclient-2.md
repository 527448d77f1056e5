# aclient-2: a chain with a slow node gets 503 for every denial

**How it showed.** An outside check of the clients delayed each request to a healthy chain's node. At 0.5 s, the end of a lane's list, the status of an unsent message and the receipt of an unapplied one got 503 in 14 of 18 requests, and at 1 s in all 18. At 0.1 s all passed. `bb0e995c` refused none of 36. No answer was wrong.

**Cause.** Since the fix of wclient-3, a denial waits at most 2 s for a whole reading of the chain that began after the question. A reading with a new block makes about five requests in sequence.

**Fix and test.** [A later entry](slow-chain-node-gave-503.md) has them.
