> **Superseded** by [eras.md](eras.md).

# Recovering from a committee that lied

*This describes `aace26a`. Decrees, displaced ranges and the rules for a fork's other branch have since given way to [eras](eras.md).*

**The problem.** A corrupt quorum can do more than forge messages. It can hand a destination over to puppets, at
height 2⁶⁰, a thousand epochs on. A recovery must work from whatever state that leaves, and the old keys must not
be able to undo it. These options were reasoned about, not measured; the story "recovery" in
`vectors/light_client.json` plays the outcome.

**A decree needs no past.** Treating a recovery as the next link in the chain fails twice: the destination's chain
may be forged, and the source's may end in a handover that the corrupt committee never certified. So a decree
stands on the governors' signatures and the source's finality proof alone, and replaces the client's term outright.
The epoch may fall.

**What stops a replay.** Not the epoch or the last handover's height, since the forger chose both. The height of the
last *decree* is the one number that it could not touch, so each decree must be above the one before.

**What stops a second freeze.** "Ignore evidence from earlier epochs" is not enough: the old committee can invent a
successor in a later epoch and have it sign twice. A conviction carries the height of the decree that its chain starts
from, and freezes only a client that has adopted no later one.

**The messages that forgeries displaced.** Forged messages use up sequence numbers. If the cursor stays, the true
messages with those numbers are trimmed as already applied, and if the forger ran a million ahead, so are the next
million. Moving it back automatically would need the client to know which were forged, and it cannot. So the
adoption says which, and the destination's governors sign that. The cursor can only move back, so nothing is skipped.

**A wrong first answer: one place to resume.** At first an adoption named only the first forged number, and everything
from there was applied again. Writing the operator's report showed what that costs. A light client does not compare one
certificate with the last, so after a forgery the true deliveries go on until the freeze: true and forged messages
alternate, and every true transfer among them would have been minted twice. Resuming after the last true message
mints nothing twice, but loses the earlier displaced ones, whose value was burned. So an adoption lists the displaced
runs, and the cursor passes over what lies between. It lists the displaced ones and not the settled ones, so that a
message applied between the governors' look and their signatures is left alone. The cost: a displaced message is
applied after its successors, a number can have two receipts, and the search for a receipt must look behind a recovery.

**The forgery tells the source to forget.** The destination's count includes the forged messages, so it acknowledges
true ones that it never applied, and ten minutes later the source prunes them: sooner than governors meet. Lowering the
acknowledged count would break snapshots, whose readers fetch from that count on. Instead a replica keeps everything a
day longer while a lane to or from its ledger is frozen, and for a day after its own decree.

**A replica as a witness.** A replica answers a stale delivery before any cryptography, and the true delivery of a
displaced message is stale by definition, so the second half of a conflict was thrown away unread. Verifying every stale
certificate would give floods a pairing each. Comparing its checkpoint with its two neighbours among those already
verified needs no cryptography, and only one that clashes is checked, at the usual penalty if it is false.

**A decree on the other branch of a fork.** A reader asks only for the handovers after those that it holds, so it never heard of a decree that ended
an epoch which it took to be over. Asking from the start each time would decode every committee's keys every two seconds. Asking from the start only on a sign of trouble
needs a sign, and a collector has none: it is not connected to the decreed committee, whose votes would tell it. So each answer also holds the last decree, and
a roster lets a decree displace anything but a decree. After a recovery that costs one committee's keys a question. Reasoned about, not measured.
