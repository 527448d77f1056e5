# governors-80 to governors-83: four gaps in the reconciliation after a restore

**Who found them.** A tester, by reading.

**governors-80: a restored ledger forgot that another's era had ended.** `recovery reconcile` told it again only if the source had debited something again. A relayer tells a ledger once. So until the repeated adoption, the ledger took certificates of the lost era, for payments that nobody had been debited for.
The command now submits the end whenever the backup has not adopted the source's era. The test is `a_reconciled_ledger_knows_again_that_its_sources_era_has_ended`.
It checks the ledger's knowledge. Two attempts to make a paused honest relayer deliver such a payment did not succeed. The cost is that the lane stands until the adoption, as the command already said.

**governors-81: a send that the lost history had returned may leave.** No other ledger has a record of it, so a restored agent cannot tell it from a send that was still waiting. No money is created: its sender is debited once.
The only fix that we see puts every waiting send of every restore in doubt. It was [built later](bug-governors-81.md).

**governors-82: a statement hid what was pruned between two signatures.** The command kept the plan's older payments only if its own list was a suffix of the plan's. A statement's payments come first, so it was not, and the draft was replaced without a word.
Now only the proved payments are compared, and the plan's others are kept or refused as without a statement. The test is `a_statement_drops_no_payment_that_was_pruned_between_two_signatures`.

**governors-83: a statement could not name one number in two lost eras.** A line may now say `MESSAGE@ERA`. `DebitLost` compared numbers alone, and now compares eras, senders and values too.
It still takes two equal payments for one if either has the backup's era, because that is also the era of a line that names none. A statement for `recovery reconcile` can name both, and `limits debit` [now refuses](bug-governors-83.md) what the ledger would leave out.
The tester of the restore fixes found the same by running it (governors-75): `limits debit` left out 12 of 20 payments. That script is `governors/debit_drops_same_number.py`. The same tester saw that `@ERA` could name a payment since the restore, and the ledger now refuses that.
The tests are `a_statement_names_one_number_once_in_each_lost_era` and `another_lost_eras_payment_with_the_same_number_is_debited_once`.
