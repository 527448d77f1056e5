# ops-8: a claim from after the backup was paid twice

**How it showed.** In an outside check of the operator's tools, a refund became a claim after the backup, and was paid to a new account, which spent it. After the restore the refund made the claim anew, and `pay-out` paid it again: 500 EUR more than at genesis.

**Cause.** A lost account's debt barred only the claims that the backup had.

**Fix.** It also bars a claim that the lost history may have made: the refund or the closing of a send that the backup had, the refund of a lost send, and, after a second restore, the claims that the first one causes.

**What was rejected.** Guarding every claim is simpler. But a debt that nothing repays would then bar the refunds of all later sends for good.

**Test.** `a_claim_from_after_the_backup_is_paid_once`.

**Cost.** Such a claim, and each older one of its lane, waits for the reconciliations, and while a lost account owes.

**Left.** A claim that an earlier release made anew has no guard. By reading, neither has a skipped refund that a statement credits, since a statement does not tell it from a payment.
