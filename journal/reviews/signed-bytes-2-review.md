# Attacking rules 2 on paper

**Summary.** A model that had not written [protocol.md](../../docs/reference/protocol.md) attacked its first wording, that of `7ca29bb1`. Its 26 findings are mended there, and the last section lists what remains.
None lets a message be forged or applied twice within the fault bounds, but the second lets one faulty replica make money after a restore. All of this is on paper, except one symbolic model of paths and frontiers. The mends were attacked again only by their own author.
Rule numbers are the same in both wordings. The examples have 40 validators, a source `S` and a destination `D`.

## Two requirements that the first wording gave up

**Anything under later rules is "not yet".** `EraEnded` was taken under any rules, so that a destination which is behind stops trusting a replaced committee.
That is needed only if the recovery itself switches. After a switch by handover, the handover's old header disputes every forgery that such a destination can accept.
So a switch by recovery is now two orders. The first ends the era in the old form, and the second switches. `EraEnded` is an ordinary payload, and no part of a header need be stable.
The first version of this mend cost a second delay, which is a day by default. The second order replaces no member, so it now has none.

**A revision applies at once, in any epoch.** It did not reach a ledger that was behind a switch, more than 64 epochs behind, or behind a trust anchor.

- *A switch.* An endorsement needs only members and commit votes. The head now has a root over the endorsed revisions, and a proposal's digest covers the head in place of the step.
  So a key proof reads no register, and belongs to no version. That costs 32 bytes in each handover, and fixes the members' signature scheme for later rules.
- *Many epochs.* The bound is now 1,024 links. Some bound must stay, since each link costs a pairing within one block.
- *An anchor.* No design exists. In one world the operators install an anchor, which endorses a revision. In another, `S`'s governors make up those keys, and sign the same bytes.
  `D` has the same state and input in both, and must refuse in the second, or governors alone could take a ledger. So it needs its own governors' word, which is a recovery.

## Findings

| | severity | rule | attack | mend |
| --- | --- | --- | --- | --- |
| 1 | high | 5.8, 5.11 | An agent loses its disk and its key. The key proof runs before the recovery, and retires the key that signed the `lost` header. No new key can sign a lost block, so with no certificate the ledger can never be restored. | `lost` may rest on earlier terms (6.4). |
| 2 | high | 9.3 | A faulty replica gives a reconciliation a true but early `last`. The log is complete, later lost sends are left out, and their payers are never debited. No event marked the era's end. | The log must hold `EraKnown`. |
| 3 | high | 3.10, 10.4 | An anchor installs the very committee that a switch would. A validator saw no switch, so it signs a captured source's shrunken lane in the new epoch. Rule 10.4 names it. | Epochs are paired by their bytes. |
| 4 | high | 1.4 | `D` has followed `S` to rules 2, by a forged handover or before `S` was restored. `S` recovers under rules 1. `D` refuses the old forms, so the era never ends and is never adopted. | The condition is deleted. |
| 5 | high | 2.9 | One faulty replica says that it is full, and spoils one proposal. No later proposal holds that source, so the last one stays failed for ever. Or a captured source starves one replica of proofs while another is down, and every block with it fails. | Withheld votes and the gossip are deleted. |
| 6 | high | 1.8 | 13 validators claim the new rules, vote for the switch, and fall silent. Only 14 honest ones have them, and every lane stops. One replica can do that to its ledger. | Every node must have them, or be excepted by name. |
| 7 | high | 8.5 | A captured destination confirms all, but withholds one reverse message, so nothing settles. Confirmed messages leave the backlog, and may never be pruned. The source's disk fills. | That rule of pruning is deleted. |
| 8 | high | 5.9 | One change retires a key and seats new members. They never cast a commit vote, so they certify the thief's header, which freezes a destination that knows the revision. | They abstain until they have the revision (3.14). |
| 9 | high | 3.10 | Read literally, "one epoch" makes every checkpoint after the switch a `PastHandover`, and nobody signs again. A validator whose anchor is the later epoch must also first sign a handover that it may not sign. | The checks are stated one by one. |
| 10 | medium | 8.5 | A forged settlement raises `decided`, and `Close` lists nothing. Messages whose outcome a disclaimer withheld are left out too. | The governors choose `from`, and recorded refusals are skipped. |
| 11 | medium | 5.9 | After an anchor, rings differ. 14 honest members lock on a proposal with the help of 13 who then fall silent. The other 13 never take it as a candidate, and the epoch cannot end. | Approval depends on no ring, and a prepare certificate overrides the ring. |
| 12 | medium | 5.11 | Governors sign a revision whose keys are not installed, or abandon it. A guilty quorum endorses it to `D` alone, and forges. Nobody can sign a header that `D` accepts. | Keys are installed first, and only the next revision withdraws one. |
| 13 | medium | 6.4 | A run may begin at any past committee. One that was replaced for forging invents a successor, which certifies a loss that never was. | Deleted. The lost handover's certificate proves the same loss. |
| 14 | medium | 6.5 | A restored ledger has its backup's rings, and revision 0 for each ledger that is new to it. A retired key freezes a lane there before any key proof arrives. | The order covers the revisions (6.4). |
| 15 | medium | 1.1, 1.4 | One block holds a switch and then an old recovery. Both are judged under rules 1, so the recovery later lowers the rules. | The earlier change counts. |
| 16 | medium | 3.6 | A relayer's table has a bad signature that its own certificates do not use. The proposer merges tables, and honest certificates now expand to include it. | Proposers copy only verified signatures. |
| 17 | medium | 4 | Anybody makes a contract follow a peer's switch before its own ledger has switched. The replicas get `RulesAhead`, and stop the lane. Or the contract takes a payment after the header says "closing", and the peer closes without it. | An action raises the contract's rules, and `state` follows the contract. |
| 18 | medium | 5.10 | The highest quorum certificate has a retired signature. Refusing it halts the ledger, and taking any such certificate lets the thief go on voting. | `f + 1` replicas vouch for it. |
| 19 | medium | 5, 11.2 | After 256 revisions, which also revoke grants, no proof file can be made and no newcomer can start. | Only the submission's size bounds them. |
| 20 | medium | 10.6 | Governors alone invent keys, dispute their own ledger's true certificate on that ledger, and so skip a recovery's delay. | A ledger takes no such dispute about itself. |
| 21 | medium | 2.4, 10.1 | One implementer splits an old height at 2⁴⁰. A captured source then has an honest validator sign 2⁴⁰ + 5 in the old form, and number 5 of era 1 in the new. | An old height is never split. |
| 22 | medium | 9.7 | Replacing governors voids every relayer's grant, and the lanes stop. Nothing ended a stream whose grant had expired. | Both are in 9.8. |
| 23 | low | 5.15 | A ledger lists another node's key and retires it, so all drop that node. A kept key was also "retired" by the definition. | Both are defined by the present ring. |
| 24 | low | 4.8 | The daily bound on changes was not restated. Counting whole committees allows 57 a day at 128 ledgers and 100 validators. Counting new members bounds nothing. | It counts members and the step. |
| 25 | low | 8.3, 8.8, 8.9 | `Close` returned no waiting send. A closed lane stayed closed to the ledger that replaced a false entry, and had no `answers_end`. A restored ledger that closed too early lost its credits. | Each is stated. |
| 26 | low | 2.1, 2.8, 4, 6.5 | These had two readings: the own `LogRow`, the era of the header to compare, the form of a genesis, and the "first epoch" of overlapping runs. Commands also altered the standings of a committee that had to keep its digest. | Each is stated. |

## Attacks on the mends

- Key proofs under rules 1 opened an escape: `S` signs old headers with new keys, and a guilty quorum leads `D` down a rival chain without the endorsement. Old evidence has no field for revisions.
  So revisions now wrap a submission of any form (tag 252), and the two fields for them are gone.
- For finding 5, two thresholds and passing proofs among replicas were tried first. A replica that returns after an outage can still be starved, and then stops its ledger. Missing a harmless certificate is the smaller loss.
- For finding 11, checking only from revision 0 would let retired governors offer a rival history. So the ring still decides, until there is a prepare certificate.
- A proposal's digest no longer covers its step. Rules 4.1 and 4.2 leave one step for each head, so true commit votes with another step are invalid. A cache must not remember that failure by the digest.

## Attacks that failed

| attack | what stops it |
| --- | --- |
| Open one root to two rows, or use one path for another index | The signed count. In the model, the paths of each size up to 1,024 are prefix-free and have at most 10 steps. Leaf 1 of 2, 2 of 3 and 4 of 5 share a path, so the count must stay signed. |
| Make appended subtrees give a wrong frontier | In the model, they give the RFC's root for every pair of sizes up to 200. |
| Offer an inner node, a `LogRow` or a message as a row | Their first bytes differ, and every tagged digest begins with a greater one. Events, batches and messages share the byte 0, but never a root. |
| Use a signature in the other form, or on another network, ledger or entry | The tags, and `network` or `entry` in each digest. |
| Hide a shrunken row, or put junk in the own row or an empty lane's root | Rules 3.8 and 3.9. No evidence opens the own row, and an empty tree has one valid prefix. |
| Apply a message twice across a switch or a closing | One cursor and one applied head serve both forms. |
| Seat a rogue key as `Kept`, or one key twice | It was verified when it was new, and P3 holds for the result. |
| Forge to a destination that is behind the switch | The source's old handover header disputes it at any height. |
| Bring back a retired key with retired governors | Revisions must extend the ring. |
| Show a decision to one validator, so that it retires a key early | Its lock keeps the agreement going, and all honest members commit. The source waits only that long. |
| Close a lane by a mark or a forged certificate | Rule 8.4 needs a revision and the peer's own header. |
| Restore a leaver, so that it sends to a closed peer | No user sends until the destination adopts the era, and it never does. |
| Invent the `start` of a history proof | The chain still ends in a signed header. |
| Guess a payment from a leaf, a `link` or a sibling in a receipt | Each has its own salt. |

## What remains

Section 10 of the specification now has the first five.

- Closing recalls no certificate, so a dead peer that returns can apply a transfer whose claim was paid out. No rule at the source can prevent that.
- An earlier committee's members who have not heard of a revision can certify the thief's header, for a destination that has not followed their handover.
- A false certificate that leaves no false state is missed if every honest replica's room is full and a faulty proposer includes it.
- Governors who hold `q` retired keys can feign a loss, and skip a recovery's delay.
- A ledger that has lost its keys makes no block while a guilty quorum withholds the endorsement. A forgery above its last header is disputed only after a new anchor. Letting it run sooner would let its governors alone take it.
- The mend of finding 18 changes the reference ledger's consensus. Simulate it before relying on it: a replica whose lock nobody else holds counts as faulty until the next certificate.
- Rules 3.10, 10.4 and 10.5 are the most intricate, and promise 5 does not need them. They stay only because conflicts between an old and a new certificate are required to name their signers.
