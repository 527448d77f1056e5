# clients-32: after a destination was restored, a refunded payment was called applied

**How it showed.** A destination credited a payment, was restored from a backup, and then refused it as expired. With one replica cut off before the restore, `status` said `applied` in 6 of 20 runs, and `proof` wrote
"delivered". An independent test of the fix of [clients-5](bug-clients-4.md) found it.

**Cause.** That fix checked the era only of transactions' receipts.

**Fix.** Every lookup of a receipt now goes through `ask_in_era`: one from before the ledger's newest era needs f + 1 replicas of that era. The era needs f + 1 replies, and a session ignores blocks of an earlier one.

**Test.** `restored_destination.py`.

**Cost.** A receipt needs f + 1 replicas that answer, where one was enough. A stream reads receipts from before a recovery one at a time.

**Not closed.** The era does not need a quorum, so that half of a ledger can still serve its receipts. After a restore, a new process that hears only from a stale and a lying replica can still accept a lost receipt.
