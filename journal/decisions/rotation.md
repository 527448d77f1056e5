> **Partly superseded** by [committee-agreement.md](committee-agreement.md) and [late-handovers.md](late-handovers.md).

# Changing the committee without stopping

The rules are in `docs/protocol.md`. This is how a validator lives by them. The options below were reasoned about;
what was run is said at the end.
Who decides on the next committee has changed since, and the waits under "One branch" are gone: see [committee-agreement.md](committee-agreement.md).
The handover no longer has to come first, and validators submit nothing: see [late-handovers.md](late-handovers.md).

## The problem

Each source hands over at its own height, a handover's certificate can be made only by the outgoing committee, and
that committee is about to erase its keys. Meanwhile a validator's habit is to jump to the tip. Any validator may
also restart with an empty disk halfway through, and a newcomer is in no file that it was given.

## A validator is told nothing

Its configuration has no seat, number or epoch. A header names its committee by digest; when the digest is unknown,
the validator reads the source's handovers and looks for its own key. So a founder, a newcomer and a validator with an
empty disk are one case. A newcomer can be started at any time before its first epoch, and idles until then.

## The handover comes first

A validator that sits in both committees could jump past the handover, and then its vote there would be missing when 13
are silent. Signing it afterwards would need the journal to judge a height below its window. Instead the signer
refuses a later height while it owes a handover. Handovers are kept apart from the window, are never dropped from a
batch, and are sent to each new listener with the newest vote.

## One branch, even if the source forks

Whoever signed the certified handover is tied to its branch by the [trail](simulation.md). A newcomer is not, so it waits until the source
shows that certificate. Making everybody wait would be the simplest rule, but it puts a round through the source into every rotation. Those who
stay and did not sign are at most 13, and with 13 liars are one short of 27. They wait only if the committee shrinks so far that this sum is a quorum.

## Who makes the certificate

Relayers do, from the vote streams, as for any checkpoint. But a relayer owes nobody anything, and the outgoing
validators cannot leave without it. So they collect too, two more seats every two seconds, and submit it to the source
themselves until the source has it.

## When the key goes

Seeing a valid certified handover is not enough: one lying replica can show a certificate that its ledger never
recorded, and after the keys are erased it could withhold it for good. A validator submits each handover again and
waits for "redundant" from more replicas than may lie. It also waits until every source has caught up, since one that
lags may yet adopt a committee that seats it. Then it writes a marker, overwrites and removes the key, and stays up,
so that a supervisor does not restart it in a loop.

## Wrong guesses

- The first roster was a list of certified handovers followed by a list of awaited ones. But a committee that governors throw out may
  well have refused to certify its last handover, and the roster stopped there for ever. Each epoch now has its own ending, and
  a recovery settles all before it.
- The first signer required every checkpoint to extend the newest one signed, for ever. After a recovery from a fork, that silences whoever
  signed the losing branch. A recovery now frees it from the lanes, though it still signs no height twice.
- It also required applied counts never to fall. Adopting a recovery can move one back.
- A committee checks its 40 proofs of possession on first use, about 50 ms, and each source's copy did so again. Reading handovers moved off
  the voting thread, and equal committees are shared between sources.

## What was run

`crates/committee/tests` replaces a whole committee in two steps with no relayer, and restarts a retired validator. On real
processes, seven validators at 500 messages a second went through two rotations, a newcomer's lost disk and two
attackers with a clean audit, and the five leavers erased their keys within a few seconds.

With 40 validators it went differently. Replacing 13 at only 300 messages a second stopped two ledgers from finalizing
for 6.4 s, and the slowest message took 7.3 s (a second run: about 3 s). Small committees had never shown it. The replicas' profile was
nearly all BLS. Every collector's certificate for a handover has other signers, so the pool took each as new; each copy carries 40 keys to decode and
13 proofs of possession to check; and the slower the ledger got, the more seats timed out and sent theirs. The pool now holds one copy of a handover,
the timeout went from 500 ms to 2 s, and a collector repeats itself half as often. The same scenario then had a slowest message of 0.66 s,
in one run. The three changes were not measured apart, and the machine's load average was above 100 throughout.
