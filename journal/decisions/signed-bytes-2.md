# Changing the signed bytes once

**Summary.** [protocol.md](../../docs/reference/protocol.md) specifies rules 2. [Building it](building-the-committees-of-rules-2.md) changed some rules. Every option below was reasoned about on paper, and every size is calculated. [A review](../reviews/signed-bytes-2-review.md) then attacked it, and changed some rules.

**The problem.** A checkpoint takes 143 + 88 n bytes, which is 11,407 at 128 ledgers, and each delivery carries one. Each join repeats all the members in every later proof, 20.8 kB for 100.
No replica or governor key can be replaced, no ledger can leave, anybody can read any payment, and an upgrade stops the network. Each cure alters signed bytes, and every such change costs three verifiers and a transition. So they change together.

## Checkpoints and votes

| question | chosen | not chosen |
| --- | --- | --- |
| A row's path | The peer and the signed count fix it. 548 bytes at 128 ledgers. | Sides in the proof, as in today's `BatchPath`: one root could open to two heads of a lane, and nobody would be named. A tree of fixed depth 10: 644 bytes, over the target of 600. |
| `next` | 32 bytes, zero for none. | An option: 31 bytes less, and two lengths for a contract to handle. |
| Heights of different eras | One field, `era · 2⁴⁰ + number`. Blocks stay consecutive, which [the failed attempt](../bugs/bug-known-25.md#eras) broke. It makes promise 5 literally true, and names nobody new. | Keeping `era` beside it: two fields that can disagree. |
| `settled` | In a second root that only headers have. | In `Row`: validators would fetch and log what they cannot check. |
| BLS votes | Always on a batch, of one for a handover. | Keeping a vote on the bare digest too: a second path in each verifier, to save 8 bytes. |
| The table of votes | An encoding that expands to ordinary groups. 78 kB for 127 sources, in place of 662. | A new kind of certificate: evidence and proofs would need it too. A table for every certificate: faulty validators could overfill it with batches of junk. |
| Comparing accepted checkpoints with the source | A hash chain of checkpoints in the header: 32 bytes each, and one signed header for a batch. | A signed header for each: 573 bytes and three signatures, 1,270 times a second on each replica, with 127 sources and rounds of 100 ms. The trail: it binds only blocks' digests, so a false row passes. |

## Committees and versions

| question | chosen | not chosen |
| --- | --- | --- |
| What a handover carries | The difference: 744 bytes for a join. | The head alone: a light client could not compare its source's assets with its own. The whole register: 39 kB at 128 ledgers. |
| What a switch may change | Only `rules`. The outgoing program can verify it, and the two committees have the same members. | Anything: no evidence could pair an old certificate with a new one. |
| Evidence across the switch | Direct, so validators treat the two epochs as one. A validator with no consistency proof then abstains for two epochs in place of one. | Only through the handover: enough for promise 5, but a lane that shrank across the switch would name nobody. |
| Later rules in a submission | An envelope that is not decoded. | Decoding what the program knows: replicas of two releases would give two verdicts. |

## Keys

| question | chosen | not chosen |
| --- | --- | --- |
| Which keys verify a header | The newest that the verifier knows, for every header. | Those of the header's epoch: a thief names an old epoch, and freezes the lane for ever. |
| The revision's number | Beside the signatures, where it only chooses an error. | In the header: signing again would change its digest, and so the certified checkpoint. |
| What the register holds | The digest of the endorsed revision, which a later change may overwrite. | The numbered revisions: a change's validity would depend on each verifier's keys, or a guilty quorum could use up a number. The register would also grow without a bound. |
| A link to the previous revision | None. If governors signed two with one number and peers took different ones, the next still joins them. | A digest of the previous one, which would split them for good. |
| The governors' word on leaving | A flag in a revision, which has both proofs already. | An order of its own. |
| Revoking a grant | A floor on serial numbers, in a revision. | A list of revocations, which every peer would have to be sure to have. |

## Lanes

| question | chosen | not chosen |
| --- | --- | --- |
| That no event was left out | A hash chain for each lane, and the check that numbers are covered. | Coverage alone: an adoption covers numbers twice, and orders cover none, so either could be hidden. A Merkle log for each lane: stored nodes, for random access that receipts already give. |
| Learning that a leaver has stopped sending | A byte in its header's row. | An announcement: a paused lane never applies it, and a newcomer's lanes start paused. |
| The pages of a forced close | Unsigned, consecutive, and proved under the lane's root. | Listed in the order: each send would spoil an order that was being signed. |

## First ideas that failed on paper

- **A node stops when a valid change names rules that it lacks.** Then 27 validators could halt every ledger, and every monitor, with rules that nobody has, and no recovery could run. Now replicas do not vote for such a block, and relayers go on under the rules that they have.
- **Everything under later rules is "not yet".** A source that switched by a recovery could then not end its old era at a destination that was behind, which would go on accepting the replaced committee's forgeries. `EraEnded` was made a stable form, until the review found that two recoveries do without that.
- **Only a dispute may carry a revision without a change.** A guilty quorum could then block the end of an era by not endorsing the keys that signed it.
- **A key proof may begin at a pending recovery's committee.** Governors alone could then replace their ledger's keys, without even the public delay.
- **Validators retire a key when they see the change.** A destination could know of the revision first, while the thief still got a certificate and froze the lane with it. They now retire it before they commit.
- **A validator may sign the switch's handover late**, as it may any other. A captured source could then have it contradict what it had signed in the new form, and have it named.
- **Salting bodies is enough.** A block with one event has that event's hash in its public header, and a `PayOut` names an account and an amount. Events are salted too.
- **A replica with no room for unchecked checkpoints keeps the blocks that hold them.** A faulty proposer and a silent source could then fill its disk. Withholding its vote failed in the review, so it now only stops proposing.
