# A test's false word was taken before the next checkpoint

**Found by** CI. `a_restored_ledger_refunds_again_although_a_newcomer_is_gone` restored an old backup and expected `vouch` to be refused. The word was taken.

**Cause.** The only block after the backup was a credit, and the script stopped its ledger as soon as that was applied. The next checkpoint was up to 100 ms away, so no validator had seen the block.
[Only a block that a validator has seen](../decisions/operators-word.md#why-no-block-is-lost-in-silence) refutes a word. The product did what `trust.md` says, and the script lacked its premise.

**Forcing it.** A checkpoint every second was not enough, in six runs: the previous payment's checkpoint then came after the backup, and refuted the word.
With a pause of 3 s before the backup as well, the script failed three times in three, and the mended one passed three times.

**Fix.** This script, and one other with the same race, wait until the source has the payment's outcome, which needs a certificate of the credit's block.
