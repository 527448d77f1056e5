# core-4: lanes between newcomers depended on a founder

**Found by.** An outside check of `5a7d5a61`.

**How it showed.** With both founders down, a restarted relayer delivered nothing between two ledgers that had joined, and `send` did not find them.

**Cause.** A relayer asked the validators for a change only once a ledger that it knew had carried out the one before. Commands and gateways asked only ledgers.

**Fix.** A relayer reads ahead of the ledgers by up to 16,384 members, which is what a ledger takes in a day. Commands and gateways ask the validators if no ledger answers.

**Test.** `newcomers_are_served_while_the_founders_are_down`, for the relayer and `send`. The gateway's part has none.

**Cost, and what remains.** A guilty quorum can lengthen a relayer's chain by one more day's allowance. By reading, a restarted process still needs a founder, or one member of each earlier committee, since it keeps no chain on disk.
