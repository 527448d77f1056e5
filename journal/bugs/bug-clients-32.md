# clients-32: after a destination was restored, a refunded payment was called applied

**How it showed.** A destination credited a payment, was restored from a backup, and then refused it as expired. With one replica cut off before the restore, `status` said `applied` in 6 of 20 runs, and `proof` wrote
"delivered". An independent test of the fix of [clients-5](bug-clients-4.md) found it.

**Cause.** That fix checked the era only of transactions' receipts.

**Fix.** Every lookup of a receipt now goes through `ask_in_era`: one from before the ledger's newest era needs f + 1 replicas of that era. The era comes from a quorum's newest header. A session takes no
block until it knows the era, and ignores blocks of an earlier one. Balances, nonces, notices and limits count only from replicas that have entered the newest era that the client has seen.

**What failed on the way.** The first fix took the era from f + 1 replies, and still compared the heights of state reads without their era. A second review found by reading that a stale and a lying replica could
then show a lost receipt or a lost balance. One replica alone could stream a lost block to a new session. Each of the three got a test, which failed.

**Tests.** `restored_destination.py`, and the three in the client's `byzantine_replicas/restore.rs`.

**Cost.** A receipt needs a quorum that answers, where one replica was enough, so half of a ledger no longer serves its receipts. The era is asked for again when it is a second old, and a session's first block
waits for it. Once a ledger has been recovered, each read of its state takes one more round trip. A stream reads receipts from before a recovery one at a time. Speed was not measured.

**Limits.** A client believes an era for a second, and a session asks only at its start and for its lookups. So a session that stays open through a restore learns of it from the first header of the new era that its client verifies.
