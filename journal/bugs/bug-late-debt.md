# A lost account's debt was never collected if it came after the pay-out of its claim

**Who found it.** A reading of the fix of [yops-1](bug-yops-1.md).

**How it showed.** An account was opened after the backup, got 500 EUR, and paid them to a third ledger. After the restore the governors deferred that ledger, and paid the account's claim to its owner's new account. The later reconciliation debited the lost account, which can never be credited. The owner had 1,000 EUR for 500.

**Cause.** A pay-out took only the debt that was known then, and the ledger forgot the payee.

**Fix.** The ledger records who kept how much of each lost account's claims. A later debit, by a reconciliation or by `limits debit`, falls on those payees, oldest pay-out first. That is the result which the other order of events gives.
Refusing such pay-outs while a lane is deferred would need no state. But it would hold the claims for as long as a ledger is silent, and would not cover `limits debit`.

**Replay.** The record begins at a recovery whose `lost` has `until_ms`, which `bb0e995c` cannot decode. It is a last part of the snapshot that is absent until then, so earlier blocks and snapshots are unchanged.

**Tests.** `a_lost_accounts_debt_from_a_deferred_lane_is_taken_from_the_payee_of_its_claim` runs on the real programs. `a_lost_accounts_late_debt_is_taken_from_the_payees_of_its_claims_and_no_more_than_they_got` has two payees and `limits debit`, and `after_an_earlier_releases_restore_a_late_debt_stays_with_the_lost_account_as_it_did` the replay. None replaces the asset meanwhile.

**Cost.** The state keeps up to 40 bytes for each pay-out of a lost account's claim, for good. A payee that has spent the value owes it, as any debited sender does.

**Limits.** A ledger that only earlier releases have restored keeps no record. By reading, a claim that repays the debt of another lost account makes nobody liable.
