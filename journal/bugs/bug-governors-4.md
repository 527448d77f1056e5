# governors-4, governors-5, governors-6, governors-21, governors-39: joins and changes of committee failed after a new trust anchor

**How they showed.** A check of the governors' commands on real processes found the first three, and testers of the operator's tools found the others.
- A ledger that had joined between two recoveries of the committee waited for its admission at every later start (governors-4).
- After a recovery of the committee, validators that joined by the runbook never voted (governors-5), and a ledger that joined by it never started (governors-21).
- After a needless `recovery trust` of the sitting committee, a restarted relayer delivered nothing from a ledger that had joined (governors-6).
- Repeating `recovery trust` with an earlier plan took the nodes back to a removed committee, and stopped every lane (governors-39).

**Cause.** A new anchor discarded all that came before it, and nothing gave an anchor to a new node. A stored admission was verified again, from genesis or from the newest anchor only.
A node did not know in which epoch a ledger had begun if that was below its anchor. A process also kept its lists of changes by the number of ledgers, so two anchors could share one list.

**Fix.**
- A node trusts the admission that it has verified and stored. An anchor file keeps the earlier anchors, so a replica with an empty disk finds its admission again. An older plan no longer replaces a later anchor.
- A validator that has never had a seat follows its folder's anchor. Both `candidate` commands fail, and name the file, if most ledgers were recovered to a committee that the folder does not know.
- A ledger reports the change that admitted it, and a node begins that ledger's history there if it lies below the anchor. Nothing is signed for those epochs, so a lie can stop only the liar's own lanes.
- `recovery trust` of a committee that is on the folder's chain leaves the folder's anchor alone. A relayer thus keeps the changes that a ledger which is behind still needs.

**Tests.** `newcomer_never_starts_again.py`, `rotation_after_recovery.py`, `trust_stops_joined_ledger.py`, `join_after_recovery.py` and `trust_goes_back.py`.
`a_ledger_that_joined_below_the_anchor_is_followed_from_its_admission` covers an anchor that is there already. `random_procedures.py` now avoids nothing.

**Cost.** Both `candidate` commands ask the ledgers, which takes up to six seconds if one is silent. `HandoversReply` has a new field. An anchor file with two anchors cannot be read by an older release.
