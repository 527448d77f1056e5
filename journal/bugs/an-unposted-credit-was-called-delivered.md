# A credit that the books lacked was listed and posted as delivered

**How it showed.** [A reading of the archive](../reviews/review-archive-and-statements.md) found it. When an owner's `apply` fails for a minute, the ledger signs that the payment was delivered, and keeps its credit as an unposted entry. The payee's statement and webhook then reported money that its account did not have.

**Cause.** The archive read only blocks, and no block says that.

**Fix.** A connector's `Describe` names its unposted credits. The archive already asks the agent after it has read blocks and before their rows can be seen, so the list comes with that answer. Such a row has the outcome `unposted`. A webhook records it, goes on, and posts it once the list no longer has it. Waiting at that row was rejected: a payer's data can cause the error, and would stop the webhook.

**Cost.** Those credits are posted out of order. While a database has unposted credits, each `Describe` lists them.

**Limits.** The list has the oldest 50,000, and a connector of your own need not give it. An entry that the owner posts by hand to another account counts as posted. The outbound row of an unposted refund says `refunded`, and the refund's own row says `unposted`.
A database's send that waits to leave still has no row. It is no message yet, may be returned, and is listed on the day on which it leaves.

**Test.** `testing/regressions/archive/unposted.py`.
