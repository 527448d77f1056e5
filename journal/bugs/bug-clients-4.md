# clients-4, clients-5, plain-2: the Python client paid twice, or could not pay

**How it showed.** The independent review of the clients found the first two, and the check of plain use the third.

- A gateway kept a payment and called it too old to know. The error held no transaction, the README said to check the balance and pay again, and the gateway then
  sent the first. Another gateway sent the payment and made httpx raise a `ValueError`, which the README defines as "before it signs" (clients-4).
- After a restore, a gateway answered with the lost history's receipt for each nonce, and one `pay` of 100 EUR cost 400 (clients-5). By reading, one replica could do the same to `send`.
- A client that was idle for the retention kept a nonce that another signer had used, and each payment ended as too old to know (plain-2).

**Cause.** After signing, only a list of exception types became `Undecided`. A receipt counted whatever its era. The next nonce was cached for ever.

**Fix.** After signing, every exception but `Invalid` and a proved outcome is `Undecided`, with the bytes. `TooOldToSettle` is one. A rival's receipt, or one for bytes that were
sent before, counts only with a header of its era that is no older than the call, which `GET /v1/ledgers/{ledger}/header` supplies. In Rust, a receipt from before the newest era counts only if
f + 1 replicas of that era hold it. A client that has not signed for two seconds reads its nonce again, and only ever raises it.

**Tests.** `python_lying_gateway.py pruned redirect`, part 3 of `after_restore.py`, `python_idle_client.py`, three tests in `test_lying_gateway.py`, and
`a_rival_from_before_a_recovery_counts_only_if_the_ledger_has_kept_it`. The test that a pruned record is "neither failed nor undecided" asserted the bug, and now requires both `TooOld` and `Undecided`.

**Cost.** One more request after a pause, and a wait for one block after a lost race or a second submission. That check depends on the client's clock, as its README says. After a recovery,
Python cannot tell a receipt that was kept from one that was lost, so submitting bytes from before it stays undecided. Rust asks for the era once a second at most. Nothing was measured.
