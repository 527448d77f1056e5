# api-10: a nonce of a later era paid before a restore, and again after it

**How it showed.** An outside check of the interfaces signed one payment of 100 EUR under the nonce 2⁵² + 2⁴⁰, and it moved 200.

**Cause.** A ledger checked the range of nonces only once it had been restored.

**Fix.** No replica admits such a nonce before its restore, votes for a block that has one, or suggests one. Execution is unchanged, so stored blocks replay.
The answer is "try later" until the deadline. "Invalid" would be false, since a restore could still let the transaction take effect.

**Test.** `a_block_with_a_later_eras_nonce_gets_no_vote`, `a_later_eras_nonce_is_refused_but_not_called_invalid_while_a_restore_could_let_it_pay` and `a_payment_under_a_later_eras_nonce_is_made_once_across_a_restore`.

**Cost.** Times in nanoseconds, and one in eight random numbers of 64 bits, no longer work as nonces.

**Left.** If an earlier release took such a nonce, and a restore loses that block and begins that nonce's era, it can still pay again. A backup made after the upgrade has the nonce.
The restored ledger has no record of that transaction, and cannot tell it from a new one: a signature covers no era, and the earlier release took every nonce, so no other range is safe either. `a_later_eras_nonce_that_an_earlier_release_took_is_not_taken_again_after_a_restore` is expected to fail.
