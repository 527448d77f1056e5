# Evidence without chains

**Summary.** Evidence carries one committee and no chain of handovers, and a ledger accepts it only if it has itself followed that
committee. A guilty quorum controls the chain, and had used it in three ways to forge without causing a freeze. The monitor
compares the certificates that a destination relies on with the source's headers.

This replaces parts of [watch.md](watch.md) and [disputes-and-time.md](disputes-and-time.md).

## The problem

At `68bfe55` evidence carried the chain of handovers from genesis, and the monitor knew committees only from the source. A guilty
quorum controls that chain. It forged with no freeze in three ways, each after *true* changes of committee:

1. It gave the handover's certificate to the destination only.
2. It gave the source a batch certificate. The source kept it for good, and no verifier follows one.
3. It made so many handovers that the chain passed the 2 MiB of a submission.

Also, a light client was stored with the same `Chain` type, whose decoder stopped at 4,096 handovers.

The three attacks are the first three tests of `accountability/true_handovers.rs`. On real processes at `68bfe55` each waited three minutes
for a freeze, and failed. The snapshot test fails with `TooLong { found: 4097, limit: 4096 }` when that limit is put back. Its first version
failed at `68bfe55` for a wrong reason: a block executes only 256 submissions.

## What a ledger judges by

| option | why not, or why |
| --- | --- |
| Carry only the links that the destination lacks | It still depends on links that the forger may withhold |
| Limit the number or size of handovers | The quorum can use up any limit, and then honest rotation stops |
| Carry only the committee's digest | Smallest, but a relayer could neither verify nor store a piece by itself |
| **Carry one committee, and have each ledger check that it followed it** | Chosen. The ledger that accepted a forgery has followed its signers by construction |

The largest piece has 1,024 signers with a longest batch path each, and is below 1 MiB (`the_largest_evidence_fits_in_a_submission`). The check
needs no cryptography, so the rule that guessed how many unknown keys a ledger could afford went. Offline evidence keeps the old bytes, and
`vectors/evidence.json` did not change.

The prices: a ledger that never followed the accused committee does not freeze, though it has taken nothing from it either. A committee of a new era can
be accused only after the adoption. And a captured ledger can list evidence against committees that it invented, so the gateway and the commands
fetch a chain, link by link, before they show a piece.

## Comparing the present, and not the history

The monitor used to scan every block that a destination had made while it was away. It now asks only what the destination relies on now: the certificate
of its last delivery, of its last acknowledgement, and of its handovers. Every false belief is under one of those. Each delivery continues all that was
applied, so a forged message is never covered up. A forged count stays the newest until the truth passes it.

That is all that the scan added: a forged acknowledgement which the truth has since passed, or a false certificate over true messages. Neither leaves anything
false behind. The scan did not catch them reliably either, by our reading, since it passed any certificate for a height that the source had pruned, and the forger
chooses the height. So we deleted it, and `protocol.md` lists the gap under "What is not promised". Its `reviewed-N` files, which were not synced and
read as a damaged disk after a power loss, went with it. A relayer now writes nothing but evidence.

We kept the live stream of accepted certificates. Nothing false lasts without it, but it catches those harmless forgeries while a relayer runs, before the quorum makes a harmful one.

## What one ledger can cost the monitor

A destination's word for a committee is good only for that destination. So each has its own queue of suspects, and its own task that offers it the newest
piece. The store takes a piece only if the source is known to have had that committee. Otherwise a captured destination could invent a dispute, and the true
one would then look like a repeat. A freeze never waits for the store.

A wrong guess: we first paused each lane's polling for 16 times as long as its verifications took. Reading it again showed that 16 true handovers to new committees of 1,024
would then buy the forger several minutes. Now a certificate that equals the source's header costs no keys, and the pause is 10 ms for each key that only the
destination vouches for. With a faulty replica of the destination as well, a quorum that has seated such committees off the relayer's chain can still delay a freeze by about 30 s. That is arithmetic, and was not run.

When the monitor finds at a destination a handover's certificate that the source awaits, it gives it to the source. The other ledgers can then follow it, and judge the evidence too.

## What was run

On 3 ledgers and 4 validators, at a load average of 70 on 32 cores, so these are no figures for speed. From the start of a relayer with an empty disk, the lane showed as frozen after 0.3 s
in the first two attacks, after 1.3 s behind 2 MiB of handovers among 200 keys, and after 0.3 s under a committee that is not on the relayer's chain.

Two mistakes in the checks. The audit's new rule that an accused committee must have sat failed a run with a captured ledger, whose headers it does not read. And asking for the newest
header in a call of its own changed every schedule of the simulation, after which none of the first 16 storms had a delivery that a block held in vain. About one storm in five has one, so that
assertion rests on chance. The simulated relayer now reads the header in a call that it already made, which leaves the schedules alone.

## What was deleted

The history scan with `Reliance`, `Inbound::Reached` and `Destination::{reliances, submissions}`; the rule on the cost of a chain; `MAX_HANDOVERS` in the format; the size checks of the store and the
witness; and the client's cache of verified evidence. The fork detector moved from the validator's crate into the relayer.

It is not smaller: `size` went from 40,090 to 40,244 in `a48eed5`. The new call for a chain's links, offline evidence, the gateway's fetching of chains and a queue for each destination cost more than the scan did.
