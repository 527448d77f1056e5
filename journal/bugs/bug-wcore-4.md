# wcore-4: one account's nonces left a snapshot that no replica could load

**How it showed.** All four replicas failed at each start with "the snapshot on disk cannot be read: invalid account". It took an account whose retired nonces ended among the reserved ones, with a gap above. No release had the bug.

**Who found it.** An outside check of the core.

**Cause.** Loading checked the order of an account's ranges against the nonce that the ledger suggests next. That had been changed to jump over the reserved nonces.

**Fix.** It compares with the end of the previous range. The suggested nonce now serves only the answer about an account.

**Test.** `an_account_loads_wherever_its_retired_nonces_end`.

**Cost.** None. The snapshots themselves were right.
