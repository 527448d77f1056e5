# The losers of a race for nonces waited for two minutes

**How it showed.** Two runs of a job posted 512 payments with the same nonces. The losers got 503 for 131 s, and another account's loser waited as long.

**Cause.** A block ended only the winner. A loser learnt its fate by a retry, and all accounts shared four retries a second, oldest first.

**Fix.** The block that holds the winner ends its rivals. Accounts take turns at the retries.

**Tests.** `testing/regressions/nonces/losers_of_a_race.py`, and `one_accounts_unanswered_transactions_do_not_spend_anothers_retries`.
