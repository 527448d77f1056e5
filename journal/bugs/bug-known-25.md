# known-25: the exceptions to promise 5

The brief says that two conflicting certificates *always* yield evidence. The project's own documents listed these exceptions.

## No command made evidence

Somebody who held two conflicting certificates could do nothing with them. `tidewater evidence make` now reads two proofs or bare certificates, and carries out the reduction
of protocol.md, section 9. It asks the ledgers only for handovers that the files lack. It writes a file, and submits nothing.
The test is `a_command_makes_evidence_from_two_certificates_and_rival_changes_are_listed`.

## Conflicting changes, and proofs after a trust anchor

See [safety-8](bug-safety-8.md) and [safety-9](bug-safety-9.md). `evidence list` also shows two rival changes while a ledger has carried out one that is not on the reader's chain,
so `recovery propose` refuses to keep their signers. Such a piece has no source, era or height, and those fields are null in JSON.

## A false certificate behind 64 true ones

**Cause.** A light client keeps its last 64 certificates, which can be under three seconds' worth. One that covers only true messages was never compared if no honest relayer ran meanwhile.

**Fix.** At its start and after an outage, a relayer scans the destination's retained blocks that it has not watched. A new call, `PastCertificates`, lists 50 bytes for each certificate, and the relayer
fetches one in full only if the source's header has another digest, or the source has not reached that height (safety-31, found by a tester's reading, with no test of its own). An [earlier scan](../decisions/forgery-gaps.md) was dropped because it moved whole blocks.

**What we rejected.** Keeping each certificate until a signed header confirms it would take about 39 MB of state for each lane over one retention, or else stop the lane. Proving that the trail
holds the checkpoint before is not enough, because the trail binds only block digests.

**What remains.** Once either ledger has pruned that block, nothing is left to compare. An agent keeps only the steps that delivered a message, so a lone acknowledgement has only the window of 64 there.

**Test.** `a_false_certificate_freezes_the_lane_after_more_true_ones_than_the_light_client_keeps`.

**Cost.** After a relayer starts or a ledger joins, every replica reads its retained blocks once for each relayer, and the relayer checks one header for each checkpoint. The scan pauses for three quarters of the time.
Its cost at full load was not measured. A replica of an earlier release does not serve the call, and the relayer then keeps retrying.

## Forks of invented eras

**Cause.** A relayer keeps the first fork of each era, up to 256 for a source. Replicas alone can name any era, so they could use up that room before they forked the true one.

**Fix.** The first freezing piece of the era that the source's governors are known to have begun has a place beyond the quota. It is submitted, and not stored, so the disk stays bounded.
The test is `forks_of_invented_eras_leave_room_for_a_fork_of_the_true_one`. It cost nothing that we know of.

## Eras

**This one is open.** A restored ledger numbers its blocks again from the backup. So two certificates can have one height number, different eras and different messages. Honest validators signed both,
and nobody can be named. Every signature covers the era, and a destination moves from one era to the next only by its own governors' adoption. The promise holds for the pair of era and height.

We looked for a way never to use a height number twice.

| attempt | result |
| --- | --- |
| Skip, or pad with empty blocks, up to the lost height | It is not enough. A replaced quorum can still sign the old era at the new era's heights, and no key has signed both. Nobody knows the greatest lost height for certain, and padding takes hours after an old backup |
| Give each era its own range of heights, which verifiers enforce | It is sound, and we tried it: the host began era `e` at height `e · 2⁴⁰`. No recovery completed any more, on a reference ledger or on an agent. The store's segments and indexes, catch-up, backfill, pruning, the agent's steps and the clients' searches all take heights to be consecutive. We undid it |
| Keep block numbers, and pack the era into the certificate's height alone | It would make the sentence true and change nothing else, since the same two numbers are signed today. It would invalidate every proof of a later era. We did not build it |

The second is the fix that is left to try. It would not let anybody be named for a restore either: it only stops the two histories from sharing numbers.
`a_restored_ledger_uses_no_height_twice_or_else_fourteen_are_named` is marked as expected to fail.
