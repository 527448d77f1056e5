# clients-64: the documents advised raising `lane_limit`, which is fixed at genesis

**How it showed.** `docs/ledger.md` said to raise `lane_limit` along with a budget. It is part of each ledger's genesis digest, so a replica with another value shares no block with its peers.

**Who found it.** A tester who read the documents.

**Fix.** The page says that the limit is fixed, and to choose it at genesis for the highest budget that is expected.

**Test.** The reference ledger's `formats.rs` already shows that the limit changes the genesis digest.

**Cost.** None.
