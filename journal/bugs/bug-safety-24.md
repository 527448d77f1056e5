# The second outside checker called a newcomer's contract by the name "None" (safety-24)

**How it showed.** A tester of outcomes repeated the check of the promises, and both plays with a join failed on P26.

**Cause.** A newcomer's count of accounts is now null, since nobody can vouch for it. The recorder took the contract's number from that count, and its calls were rightly refused.

**Fix.** The player, which makes the newcomer's four accounts, tells the recorder the number.

**Test.** The tester played the same seed with that number, and P26 held. This checker does not run in CI.

**Cost.** None.
