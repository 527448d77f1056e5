# A skipped nonce failed the test of clients that share an account

**Found by** CI, once. Three Python clients made three payments each from one account, and the next nonce was 11, where the test expected 9.

**Cause.** The test was wrong. A signer that loses three races skips ahead by as many nonces as its rivals have gained, so that a slow one cannot lose for ever. One payment can lose six races there, so the client never promised that no gap is left.
The failed run's ledger showed ten cents paid for ten payments, so nothing was paid twice. We think that the skip has become likelier, since a race's loser now gets its answer [with the winner's block](losers-of-a-race-waited-for-minutes.md), but did not measure that.

**Tests.** `test_a_signer_that_loses_three_races_skips_ahead_and_pays_once` forces the gap, on `2fe935e7` too. The old test keeps all its assertions where no payment can lose often enough to skip. It also runs with the default, and in both cases now checks the balance.
