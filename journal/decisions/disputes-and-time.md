> **Partly superseded** by [evidence-without-chains.md](evidence-without-chains.md).

# Disputes, and time in checkpoints

This replaces parts of [evidence.md](evidence.md) and [watch.md](watch.md).

## The problems

Both were found by attacking `aace26a` on real processes.

1. **Any ledger could get every honest validator named.** It signed a second header, 1 ms different, for a certified
   height. A certificate against a finality proof convicted all of its signers, unless somebody also recorded a proof of the
   fork, which voided that. Nobody had the first header's proof and a reason to submit it.
2. **A guilty quorum could forge with no freeze.** It signed a handover to a puppet at height 2^60. Every rule compared
   lanes or heights, and none applied to a height that never comes. The relayer's suspects lived in its memory.

## Who is named

| option | why not |
| --- | --- |
| Keep convicting, and make the voiding proof automatically | Validators are named until it arrives, and a piece of evidence cannot be judged by itself |
| Accept only two certificates as evidence | A quorum that never signs the truth again would never be stopped |
| **A certificate against a finality proof freezes, and names nobody** | chosen |

So only a key's own two signatures name it. The price is that a validator that signs only false checkpoints is no longer
named. It harms nobody unless a quorum joins it, and then there is a dispute. A fork now freezes its source too.

## Refuting a height that never comes

| option | why not |
| --- | --- |
| A destination refuses a height far above the last | An honest source may be any number of blocks ahead after an outage, and a forger can stay just under the bound |
| Ask the source to sign "I have not reached this height" | It needs a new signed message, and the source's word cannot name anybody |
| **A checkpoint carries its block's time, and a destination waits with one from the future** | chosen: 8 bytes, and a bound on clock skew for liveness only |

An accepted forgery is at most 2 s ahead of the destination's clock. Any later true header is then either higher, when
lanes and counts can be compared, or lower with a later time, which is a conflict. Recording evidence makes a ledger cut
a checkpoint, so even an idle source soon has a true certificate that turns the dispute into names.

The cost: block time never falls, so a ledger whose block time has leapt an hour ahead holds up its own outbound lanes for
that hour, even after its clocks are corrected. `status` says so. Letting time fall would make honest headers conflict.

## A monitor with no memory

| option | why not |
| --- | --- |
| Write suspects to the relayer's disk | The disk may be lost, and the relayer may never have seen the forgery |
| Only scan the destination's history | It ends at the retention |
| **Ask each destination, every second, which certificates it relies on** | chosen: one request to each replica, and no signature check while all are true |

That suffices because a light client takes only deliveries that continue what it has applied, so its last certificate covers
every forgery. The scan stays for a forged acknowledgement that a later true one has overtaken.

We first meant to fetch the puppets' committees and the proof of the applied prefix too. Neither is needed. Whatever puppets
sign follows a handover that a true committee signed, and that is the one to convict. The forged lane's own head is compared
with the true lane at the same size. The monitor used to read the last true message below that size, which the source
prunes once the forgery is acknowledged. It now reads the first one above, which is never acknowledged.

Suspects are bounded for each source. A guilty quorum could have filled that room with certificates dated far in the future,
which nothing refutes, so the earliest time wins.

## What was deleted

Voiding, in the ledger, the explorer and the commands. Evidence from a single vote, with the aggregator's search for dissent
and its requests for headers. The monitor's fetching of forged messages from the destination's blocks. The ledger and the relayer
each had a rule for what evidence is new, and now share `Conviction::findings`.

## What was run

On a 32-core machine at a load average of 130 to 200, so nothing here says how fast a lane freezes. `fork.toml` passed and named
its 30 validators. The first run of `far-handover.toml` named the 27 but failed, because one attacker had done nothing within its
two seconds: it made the puppets' keys before it connected. With that changed, the second run passed, froze all 30 lanes and named the 27.
