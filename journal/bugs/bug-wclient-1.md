# wclient-1, wclient-2: the repeat of a `send` from a chain denied its payment, or never decided

**Who found them.** An outside check of the clients.

**How they showed.** The first run's transaction was mined while its repeat ran, and the repeat said "nothing was sent".
If another payment had taken the nonce, every repeat exited with 3.

**Cause.** The repeat saw an unused nonce, and then simulated the call. That reverted because the first run had just spent the money, or the lane's cap.
And any other input under the nonce counted as possibly an earlier run's.

**Fix.** With `--nonce`, only the use of the nonce decides. A failed simulation or a lack of gas stops nothing, and the simulation only supplies the reason for a revert.
Another input under the nonce ends with 1, unless it is an equal message whose salt or expiry the repeat has left out.
A nonce beyond the account's next had the same mistake, since a node queues such a transaction. That now ends with 3.

**What was rejected.** Reading the nonce again after the simulation closes only the race. A transaction has no deadline, so one that is held up on its way could still be mined after "nothing was sent".

**Test.** `testing/regressions/evm/repeat_decides.py`, five of whose checks failed before.

**Cost.** With `--nonce`, a refused payment uses its nonce, as on a reference ledger, and its gas. An account without gas gets 3 after `--timeout`.
