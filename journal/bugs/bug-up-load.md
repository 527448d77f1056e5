# `up --load` ended on a slow machine

**How it showed.** In two test runs on a loaded machine, `up --load` ended with "cannot read the accounts' nonces", and took its network with it.

**Cause.** It read the nonces once, and a read gives a ledger only 5 s.

**Fix.** It asks again for up to 120 s while the ledger cannot tell.

**Test.** `the_load_waits_for_ledgers_that_do_not_answer_at_first`.

**Cost.** If a ledger stays silent, the error comes after 120 s.
