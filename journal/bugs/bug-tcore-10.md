# tcore-10: a restarted relayer did not find revised keys

**Found by.** [An outside check of the runbooks](../reviews/runbook-check.md).

**How it showed.** The founding validators were replaced, and each ledger had a recovery and then new keys. A relayer that restarted delivered nothing.

**Cause.** A recovery's proof did not verify under the old keys, so the source's history stayed at epoch 0. Only the first four changes were ever read, and the new keys came later.

**Fix.** `read_committees` goes on from the chain's newest epoch when the handovers do not advance. A further page still needs a verified change.

**Test.** `a_restarted_relayer_finds_keys_that_were_revised_after_many_changes`. Its first form never settled, because it ran `recovery adopt` before the new era had begun.

**Cost, and what remains.** One more read in each poll of a source whose handovers stand four epochs behind.
