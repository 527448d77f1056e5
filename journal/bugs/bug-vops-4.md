# vops-4: an old archive with the keys passes for a move

**How it showed.** An outside check of the fix of [ops-6](bug-ops-5.md) unpacked an old `tar` of a quiet ledger's data and keys. The ledger went on with no order, and gave Bob the number of Alice's lost account.

**Cause.** A move is recognised by the high-water mark beside the key. The [documented backup](../../docs/operating/backups.md) leaves that file out, but this archive has it.

**Why no rule of the replica's mends it.** `nodes stop` kills a node, so an archive of a running host has the same bytes as a host that was stopped then, and moved. Only a witness elsewhere or the operator can tell them apart.

**Fix.** [Every transaction now gets a checkpoint](../decisions/operators-word.md#validators-see-every-effect), so the validators refute the archive. What remains is a block that no validator has seen.

**Test.** `an_old_archive_of_data_and_keys_is_not_taken_for_a_move`.
