# record-2, api-15: the nonce of a lost payment was "not yet" for ever

**How it showed.** Recorded plays of the whole system, and a check of the clients, each found it. After a restore, the lookup by account and nonce gave 404 for a payment that was credited and debited.

**Cause.** A replica took every nonce that its state had not used for "not yet", although its admission of transactions already knew which nonces a lost block may have used.

**Fix.** For those nonces a replica answers as for a pruned record, so the gateway says 410, "too old to know".

**Test.** In `testing/regressions`, `record/record_2_lost_nonce_not_yet.py` and `api/api_15_nonce_not_yet_after_restore.py`.

**Cost.** A nonce from before the restore that nobody ever signed is "too old to know" too. The ledger cannot tell them apart.
