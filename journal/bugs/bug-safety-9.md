# safety-9: evidence that froze a lane was left out of the list

**How it showed.** A lane was frozen, and `evidence list` said that there was no evidence: once when only a newcomer held the piece, and once when its source had joined after a new trust anchor.
In the second case `recovery propose` kept the guilty validators, and `verify` rejected the proof that `proof` had just written. An independent review of the trusted core found it.

**Cause.** The reader took the whole chain of handovers from one ledger, and verified every admission from genesis. It dropped a piece without a chain as if it had been checked.

**Fix.** The source supplies the handovers from before the holder's lane began. A piece without a valid chain is listed as unchecked, and its holder's answer counts as incomplete
until the holder has left that era. An admission may begin at a trust anchor that the verifier holds: the commands read `network-ID.anchor` beside the network file, and say when a result rests on it.
Genesis alone cannot do it, because only operators vouch for an anchor. Taking a ledger's recovery instead would let a captured ledger invent newcomers.

**What failed on the way.** A tester showed that a replaced quorum could still admit another ledger under the same id from genesis, so that two proofs conflicted and shared no committee (safety-28).
A later anchor now overrules an earlier root, which `vectors/anchors.json` pins. `proof` could also write a file that lacked its admission (safety-27), and now verifies what it writes.

**Tests.** `evidence_that_only_a_newcomer_holds_is_listed_and_verifies_offline`, `a_ledger_that_joins_after_a_new_trust_anchor_has_proofs_and_evidence`, and `vectors/anchors.json`.

**Cost.** No layout changed. A captured ledger that lists invented evidence now makes `recovery propose` ask for an override, as it could already by staying silent.
