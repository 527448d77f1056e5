# Building the checkpoints of rules 2

**The problem.** [Rules 2](../../docs/reference/protocol.md) replace a checkpoint's lists by a root, and both forms live on for ever. Every node reads those lists, and old stores must open unchanged.
Only the chosen options were built. The sizes of the others are calculated.

## One type for both forms

| question | chosen | not chosen |
| --- | --- | --- |
| Where an opening lives | In the checkpoint, which gives out a row only if it is under the root. The light client, the settling rules and the conflicts are written once. | Beside the certificate, as in the bytes: every holder of a certificate would carry two values, and could forget to verify one. |
| A checkpoint's lists | Private. The compiler then found each reader that assumed all rows. | |
| A header's lists | Public as before, with the roots computed from them. `SignedHeader::verify` refuses a header without them, so a replica cannot make a lane look empty. | A second type for a header in a proof: receipts, evidence and recoveries would all need both. The cost of the choice is that such a header has empty lists, and must be read through `row`. |
| Equality of checkpoints | By their signed bytes. | |
| A monitor's key for a suspect | The digest and the row at hand. By the digest alone, a forgery that was cleared with one destination's true row would hide another's false one. | |
| Telling the forms apart on disk | A marker of eight bytes. | The leading `00 02`, which one old network's id in 65,536 has too. |

Nodes still send each other whole headers and checkpoints, which grow with the network. Only submissions and proofs have the fixed size.

## The table of votes

For 127 sources and 67 signers of one batch:

| encoding | bytes | needs |
| --- | --- | --- |
| none | 662,817, measured | |
| the first design: the batch's digests, from which the reader builds each path | 78,305, calculated | the source's committee while decoding, and every digest of the batch at each proposer |
| **shared signatures, with a path and a bitmap for each group** | 106,161, measured | nothing |

The first design made a block's meaning depend on the state, and its table part of the digest. A proposer holds only certificates, so it would have had to keep relayers' tables too.
For a bundle of 3 sources out of 128, its 4 kB of digests also cost more than the paths that they replace.

Its `InTable` was a kind of certificate, inside the envelope. An envelope that does not decode stays in its block as bytes, and could have decoded under the table of the block's next encoding. So a reference is now a tag of its own, and a bad one fails the whole block.

## Other changes to the specification

- **A validator may sign the switch's handover late**, with proofs on both sides of it. The first rule forbade that, so a race between two tasks could have cost the handover its quorum, and a validator with an empty log would have needed proofs from long ago.
  A test tries every three offers around a switch.
- **Any two consecutive epochs of different forms are paired** for a signer. That is stricter than evidence needs, and needs no old committee.
- **`Skip` keeps its tag.** It had a new one that only a lane order could hold, so a restored ledger could not have skipped before those were built.
- **Outcome proofs have a kind of file.** The specification had none for the file that `tidewater proof` writes.
- **Evidence and files use the new layout only if a part is new**, so each has one encoding. The bound of 1 MiB on evidence is gone, since a submission has one already.
- **The salt's tag is shorter**, so that a salt costs one block of SHA-256 and not two.
