# The faucet opened an account, and its error did not say so (clients-65)

**How it showed.** A tester of the fix of clients-62 set a cap below the faucet's gift. Each call opened an account, and answered 422 without its number.

**Cause.** One error of the funding lacked the words that the others had.

**Fix.** It names the account too.

**Test.** `clients/faucet_names_account.py`, which failed without the fix.

**Cost.** None.
