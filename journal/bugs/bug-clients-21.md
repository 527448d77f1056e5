# A stranger's unknown accounts held up a gateway's larger transactions (clients-21)

**How it showed.** An independent review of the clients sent 4,000 transactions of unknown accounts. An honest transaction of 2 KB then got 503 after 30 s.

**Cause.** A session looked up each unknown account, dropped the lookups beyond 32, and brought them back only from its retry budget.

**Fix.** The lookup went with the fix of clients-1. A replica now tells such a transaction to try later.

**Test.** `testing/regressions/clients/gateway_no_account.py`.

**Cost.** A mistyped account gets 503 until its deadline, where it got 422.
