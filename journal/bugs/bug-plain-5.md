# A gateway answered a burst of used nonces with 503 (plain-5)

**How it showed.** A check from outside posted 4,000 transactions that had lost their nonces. Most got 503 after 30 s, where 409 is due, and so did another customer's repeats.

**Cause.** Only a lookup can end such a transaction. A session skipped that lookup while others were queued, and the next try needed the retry budget, which a lost race does not earn.

**Fix.** Every such transaction is queued for its lookup, and needs no retry budget once f + 1 replicas call its nonce used. The queue is served round robin by account, and the next lookup starts when one ends.

**Tests.** `plain/lost_races.py`, in which 1,174 of 4,000 got 503 without the fix, and `every_lost_race_is_looked_up_and_another_account_does_not_wait_for_them`.

**Cost.** More lookups, still at most 32 at a time for each session. It was not measured.
