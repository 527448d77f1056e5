# clients-61: a status said `suspended` after the claim was paid or dismissed

**How it showed.** Governors paid a suspended refund to its sender. `status` still said `suspended`, and the explorer said that the value "awaits a pay-out".

**Who found it.** A tester of the governors' procedures.

**Cause.** The stage came from the refund's receipt alone, which never changes.

**Fix.** For a suspended refund the gateway also reads the lane's open claims, from a quorum. If none holds that refund, the stage is `resolved`. If it cannot read them, the stage is `unknown`, so that `resolved` never goes back.
The ledger keeps no record of a closed claim, so the stage does not say whether it was paid or dismissed. While the sum that an earlier release left is open, the stage stays `suspended`.

**Test.** `testing/regressions/clients/resolved_claim.py`, which failed before. The outside checker now expects `resolved` after a pay-out in the ledger's blocks.

**Cost.** The API has a new stage. Such a status reads up to 256 pages of claims, and needs a quorum of the source. The time was not measured.
