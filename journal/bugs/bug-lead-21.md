# lead-21: `balance` failed while an asset joined

**How it showed.** In a full run of CI, `a_load_starts_on_a_network_with_64_assets` failed once, as `balance --json` gave no balances. Eight commands at a time during an admission then showed it in 4 runs of 4: "cannot tell whether the list is whole".

**Cause.** The command reads the register, and then the account. If the ledger applies an admission in between, the account holds an asset that the command cannot name. It gave up, although a second read would have named it.

**Fix.** It runs once more with the newest register, as a command does that has denied a newcomer's name.

**Test.** `testing/regressions/lead/lead_21_balance_during_an_admission.py`.

**Cost, and what remains.** One more read in that case. In the same moment `positions` and `health` still say, truly, that they could not read an admission.
