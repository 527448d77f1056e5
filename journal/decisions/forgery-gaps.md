# Four gaps in the handling of forgeries

[review-quorum.md](../reviews/review-quorum.md) and [evidence-without-chains.md](evidence-without-chains.md) left four gaps in the promise that every accepted forgery
leads to a freeze and loses no true message. Three are now closed or bounded. The first is narrowed, and this entry says why no bounded record can close it.

## A false certificate that a true one has replaced

The certificate covers true messages, or an acknowledgement that the truth later passes. It gains the forger nothing, but it shows a guilty quorum.
If it conflicts with no other certificate, only the source's header at its height refutes it.

| option | result |
| --- | --- |
| Compare each certificate with the one that it replaces | Each replica's conflict detector does this already, over 4,096 certificates. A forger avoids it by claiming a height between two true ones |
| Keep a hash of all accepted checkpoints | A mismatch is no evidence, because evidence needs the false certificate itself |
| Accept a certificate only with a proof that its history holds the checkpoint before | Sound, but it changes the signed bytes, and a relayer could not deliver until it knew which certificate its competitors had delivered |
| Keep each certificate until a finality proof confirms it | A lane would stop without those proofs, and an observed ledger has none |
| Scan the destination's blocks, as `68bfe55` did | It reaches back one retention. It compared only one head and one count, and to compare whole certificates it must fetch every block's body at each start of a relayer |
| **Keep the last 64 certificates in the light client** | Chosen |

A relayer reads the 64 when it starts, after an outage, and once a minute. With 40 validators and 6 ledgers they add about 755 KB to a ledger's snapshot.
They are part of the ledger's state, so they survive restarts and state sync. The snapshot's version is now 4.

This is weaker than the scan in one way: a forger can push its certificate out with 64 true ones while no honest relayer runs. Any record of fixed size has that limit,
since the destination cannot tell which of many consistent certificates is false. A scan of digests [has since been added](../bugs/bug-known-25.md#a-false-certificate-behind-64-true-ones).

## A forged handover between true ones

The monitor read a destination's handovers only as far as its own chain of committees reached. It now reads all of them in turn, 16 each second, and starts again after a short page.
That removed a rule. A true handover costs one read of a header and no signature check.

## A forged acknowledgement

| option | result |
| --- | --- |
| Lower the count at the freeze | Nobody knows the true count. Snapshots and state sync require every message above the count, so a count below what was pruned makes a store look damaged |
| Lower it at the adoption, to the count in the recovery's header | The same problem, if the source was restored from a backup |
| Keep the whole history for a day, as after a conviction | A captured ledger could cause that by itself, and a day may be too short |
| **Keep the count, and stop pruning that one lane** | Chosen |

`LightClient::permits_pruning` is false from the freeze, or the end of an era, until a certificate of the adopted era raises the count. It needs no new state, because an adoption
already drops the certificate of the last acknowledgement. What is kept is bounded by one retention of that lane's messages plus the lane's limit.

Two cases remain. A freeze that comes more than a retention after the forgery is too late. And a replica that returns by state sync does not fetch the kept messages, so one of the others must serve them.

## Committee changes without end

A relayer asked the newest committee for its successor, and asked again at once after each answer. A limit on the rate would have bounded the time and not the memory.
It now asks only when some ledger has reached the newest epoch of its chain. The chain therefore grows no faster than ledgers allow, and a dead ledger delays nothing.
A guilty quorum that has also captured a ledger is not bounded by this.

## What was run

Each of the four has a test on real processes: `replaced_forgery.rs` (two), `forged_acknowledgement.rs` and `endless_changes.rs`.
With the fixes switched off, all four failed: the lanes never froze, the payment never arrived, and the relayer asked for 416 committee changes in three seconds.
`recovery examine` now has a test in which a leader adds copies of a forged delivery with another era. It fails if the first copy is taken.

The test of the replaced certificate then timed out once on a busy machine, and its log did not say where. We found two possible causes, and fixed both. The relayer read the recent certificates only once, so
one failed call or one lagging replica could hide the forgery for good. It now tries again three seconds after a failure, and once a minute regardless. Those are two new timers, and they
replace none, because the reply is too large to read every second. The test could also build a delivery from a header that did not yet hold its payment.

The two tests in `long_chains.rs` stay ignored by default. They fail only if reading a chain takes longer than a timeout, and eight replicas must first do that same work, which is 13,000 pairings each.
