# `ledger succeed` refused to run while no ledger knew of a newcomer

**How it showed.** With every founder down, a test of successions got "the committee has admitted a ledger that this run has not found: run it again", each time.

**Cause.** The command took its list of peers from the ledgers, and compared it with the validators' chain. [The search for ledgers](bug-core-4.md) mended the case in which no ledger answers. One that answered, and had not carried out the admission, still hid the newcomer.

**Fix.** The command takes its peers from the validators' chain, which it reads first.

**Test.** `a_succession_names_a_newcomer_of_which_only_the_validators_know`.
