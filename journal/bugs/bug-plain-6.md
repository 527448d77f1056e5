# plain-6: a late payment got no receipt while its lane's backlog was full

**How it showed.** With the destination down and its backlog full, 35 posts up to 47 s after a payment's deadline got 503, although the receipt of its failure is how a sender learns that it may pay anew. The check of plain use found it.

**Cause.** The backlog was checked before the deadline, both at admission and in execution.

**Fix.** A transaction that is past its deadline skips the check of the backlogs, since it sends nothing. It is charged to the budgets as before.

**Test.** `no_receipt_after_deadline.py`.

**Cost.** This changes execution, for a block that holds a late transaction whose backlog is full: it used to be skipped, and now fails. So a ledger's replicas must be upgraded together, and not while a backlog is full.

**What we did not do.** Charging a late transaction only to its own ledger would have changed the budgets' state for every old block that holds one.
