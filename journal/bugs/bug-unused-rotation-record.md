# An unused rotation record passed for a later copy that could not be read

**How it showed.** It was noticed by reading, during the fix of [stall-21](bug-stall-21.md). If the `KEY.rotation` that was made with the key is put back while its copy is damaged, the validator forgets its votes and can vote for two successors.

**Cause.** A validator stored nothing before its first vote or change. An unused record beside a damaged one was therefore the ordinary sign of one bad copy, and had to be believed.

**Fix.** A validator stores its state at its first start. An unused record beside a copy that is damaged or unreadable now counts as lost, so the validator signs checkpoints and votes on no change.
If the copy is missing, nothing tells this from a new key.

**Test.** `an_unused_record_that_was_put_back_does_not_pass_for_a_copy_that_cannot_be_read`. The two scripts that damage one copy still pass.

**Cost.** Two more synced writes at the first start.
