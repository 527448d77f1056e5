# A forged acknowledgement destroyed messages that were never applied (safety-4, known-9)

**How it showed.** A Byzantine quorum certified that a halted ledger had applied a payment and 2,400 notices. Their source pruned them a retention later, before anything could dispute the certificate. With a freeze in time, state sync still began above the forged count.
An independent review of the trusted core reproduced it, and the project's own documents admitted it.

**Cause.** The count that drove pruning and state sync rested on a certificate alone.

**Fix.** A new submission, the confirmation, carries the destination's own signed header and a consistency proof to a recent head of the source's lane. Only that raises the count. It must be of both current eras, and after a recovery nothing is pruned
until a new header reaches the old count. The backlog uses the same count, so a destination that never signs fills only its own lane. A loss now needs that destination's own replicas to lie.

**Tests.** `a_payment_to_a_halted_ledger_survives_a_forged_acknowledgement` on real processes, and `trusted_host/pruning.rs`. The test in `accountability/forged_acknowledgement.rs` forged a false root, which confirmed nothing, so it passed without any guard.
It now forges the true root, and outlives the retention before the freeze. A test of `LightClient::permits_pruning` went with that method, and `nothing_is_pruned_from_the_end_of_an_era_until_a_header_of_the_next_confirms_as_much` replaces it.

**Cost.** Each lane that moves costs each end one header check every two seconds, and its source one consistency proof. That was not measured. Pruning begins up to two seconds later. Relayers of an earlier release send no confirmations,
so a network needs one of this release, or its lanes fill and pause. The snapshot has a new layout, and an old one is read with its count in doubt.
