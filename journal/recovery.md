# Recovering from a committee that lied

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
adoption says where to resume, and the destination's governors sign that. It can only move back, so nothing is
skipped. The cost is that "once" now rests on their choice, that a sequence number can have two receipts, and that
the source must still hold the displaced messages, which the destination's own count had told it to forget.
