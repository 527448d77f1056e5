# governors-59: replacing one ledger's entry voided the proofs about each ledger that joined after it

**How it showed.** A tester of the fix of safety-28 trusted a plan that replaces ledger 2 and keeps ledger 3. A true proof about ledger 3 no longer verified.

**Cause.** An anchor overruled an admission if any of its added ledgers differed from the anchor's.

**Fix.** The Rust and Python verifiers compare only the entries of the ledgers that the proof names. A replaced quorum gains nothing, because it could always copy the other entries from the anchor.

**Tests.** `replaced_entry_voids_proofs.py`, and a new case in `vectors/anchors.json`.

**Cost.** None. No layout changed.
