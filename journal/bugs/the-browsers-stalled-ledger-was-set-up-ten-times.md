# A test of the browser repeated its set-up up to ten times

**Found by** two reviews: a faucet that failed nine times in ten would have passed `a_transaction_that_no_block_holds_says_why`.

**Cause.** The test stops two of four replicas, and needs the faucet to sign. That takes a nonce from two replicas that are as new as the newest block that the gateway has seen. One stop of both can cut a block short, which the gateway has seen and the two others cannot complete. The faucet then rightly signs nothing.
That happened in 8 of 36 stops at 400 messages a second, and in none of 30 on a quiet ledger. The two that remained were always at one height, so they did not disagree, as we had guessed. That the gateway was ahead of them is inferred.

**Fix.** The test was wrong. It now stops one replica and pauses another, waits until the two that run are at one height, stops one of those, and resumes the paused one. Under the same load the faucet signed in 36 of 36 stops. The set-up runs once, and the assertions are unchanged.
