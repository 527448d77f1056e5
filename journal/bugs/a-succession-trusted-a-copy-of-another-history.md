# A successor debited the wrong account

**Symptom.** `ledger succeed` took a copy with a payment that its ledger had since replaced by another of the same number. The first payer stayed debited and was listed under `made`, and the true payer kept the money. The difference went to suspense as `unexplained`, and with equal amounts nothing showed it. It was found by reading, beside the seeded search.

**Cause.** The plan read a peer's deliveries only from the end of the copy's lane, and took every earlier number to mean the same message at both ends. That fails for an old primary whose last step was never signed, and for a fork that nobody saw.

**Fix.** The deliveries are read from the copy's last outcome on, since the ledger has itself compared the earlier ones. A payment that differs refuses the copy. Mending the balances instead would give one id two entries, and could not mend that branch's local transfers.

**What remains.** A difference is not seen where the peer has pruned those blocks, or on a frozen lane, whose payments are in doubt anyway. An owner who has only such a copy gets no file.

**Tests.** `a_copy_with_another_payment_than_its_peer_has_applied_is_refused` and `succession/copy_of_another_branch.py`.
