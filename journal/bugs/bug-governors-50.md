# governors-50: a payment that was debited again was lost when its destination was restored too

**How it showed.** A ledger paid 70 EUR, was restored, and debited the payment again. The payee's ledger was then restored from a backup that was older than the payment. Nobody held the 70 EUR, and no claim named it.

**Who found it.** A tester of the restore.

**Cause.** Such a payment is in no lane, and its source kept no record of it.

**Fix.** A `LostSend` now names its era and its payee, and the source keeps the transfers that it has debited again (`relay_state/lost_transfers.rs`). A restore notes each inbound lane's adopted era and cursor, because anybody can
replay an old adoption before the governors reconcile, and that moves the cursor. `recovery reconcile` reads the source's list, and signs `ClaimLost` orders for the transfers from that position on. It first submits the end of the lost eras, or
a relayer that still had those messages could deliver them too. A ledger makes a claim of each position once, so a repeated command or a later restore adds nothing. They are claims and not credits, since they rest on the source's word.

**What was rejected.** Sending the payments again in the new era would put any number of messages into one block, outside every budget. Reading them from the source's blocks would work only within its retention.

**Tests.** `governors/two_restores.py payment`, and `a_transfer_that_the_backup_lacks_becomes_a_claim_once_and_one_that_it_has_never`.

**Cost.** The pages of a reconciliation have a new layout and the tag `/2`. There are two new limit orders and a new cause of claims. A restored ledger's snapshots keep up to 65,536 transfers for each lane, which is about 3 MB with short addresses.

**What remains.** Beyond that number, the command says that the list is incomplete, and only the output of the first reconciliation names the payees. If the source is then restored from its old backup once more,
it does not find those payments in the destination's blocks. `positions` shows their sum, and `limits debit` takes it. A lost notice is not brought back.

**The bound, later.** It is gone. Only the ledger's own governors can lengthen the list, so it needed none.
`reconcile` now also reads the destination's `ClaimLost` events, and prints them as a statement. Debiting them unasked was rejected: a captured ledger could name any account.
