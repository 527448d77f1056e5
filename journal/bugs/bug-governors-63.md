# governors-63: a forged cap for an asset that the ledger lacked outlasted a recovery

**How it showed.** A tester found it by reading. The cap would take effect when the ledger gained the asset, and the ledger could then send what its destination had never allowed.

**Cause.** Such a cap is kept apart. It was not noted as an announcement, and an adoption that reopened announcements did not clear it.

**Fix.** It is noted and cleared like any other.

**Test.** `a_forged_cap_for_an_asset_that_the_ledger_lacks_does_not_outlast_a_recovery`.

**Cost.** Execution changes for a block that applies such a cap or such an adoption. No layout changed.
