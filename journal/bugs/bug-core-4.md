# core-4: lanes between newcomers depend on a founder (open)

**Found by.** An outside check of `5a7d5a61`.

**How it showed.** With both founders down, a restarted relayer delivered nothing between two ledgers that had joined, and `send` did not find them.

**Cause.** A relayer asks the validators for a change only once a ledger that it knows has carried out the one before. Commands and gateways ask only ledgers.

**A fix that was undone.** In `550f9d13` a relayer read ahead of the ledgers by up to 16,384 members, and commands and gateways asked the validators if no ledger answered.
That cured this bug, but let guilty validators lengthen a relayer's chain: `a_relayer_takes_no_second_change_until_a_ledger_has_carried_out_the_first` saw 75 changes in three seconds, in place of one.

**Left to try.** Keep the chain on disk, which would serve a restart, though not a new disk.

**Test.** `newcomers_are_served_while_the_founders_are_down` is expected to fail.
