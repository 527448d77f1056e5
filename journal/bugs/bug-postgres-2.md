# postgres-2: a repeat confirmed a payment that the standby lacked

**How it showed.** A payment's wait for the synchronous standby was cancelled. Its repeat returned the send's id at once, and the promoted standby had no such send.

**Who found it.** An independent review of the PostgreSQL ledger.

**Cause.** A repeat only read, and PostgreSQL waits for the standby only in a transaction that has written to the WAL.

**Fix.** A repeat emits an empty transactional logical message, so its commit waits for everything before it. A row lock would have done the same, but would let an application block `prune`.

**Tests.** `a_payment_that_a_repeat_confirmed_survives_a_failover_to_the_synchronous_standby`.

**Cost.** Each repeat costs a sync, and consumers of logical decoding see a message with the prefix `tidewater`. Not measured.

**What failed on the way.** A send whose own commit was cancelled is still visible as `waiting`. A view cannot tell whether a commit has been replicated, and a payer must see its own send, so only a commit confirms a send.
