# clients-62: a faucet call that ran out of time did not give its signed transaction

**How it showed.** While a ledger made no block, two calls paid from one account. The second got 503 with "the network has not answered in time". It had signed a payment, and its caller could not learn how that ended.

**Who found it.** A tester of the clients.

**Cause.** A submission waits 30 s, and a request 35 s. The wait for the account's lock and for its nonce came first, so the request's deadline dropped the handler.

**Fix.** The faucet ends a second before the request's deadline. Its 503 holds the transaction that can still take effect, or says that there is none. A call that has opened an account names it in every later error.

**Test.** `testing/regressions/clients/faucet_deadline.py`, which failed before.

**Cost.** A call has 34 s and not 35.
