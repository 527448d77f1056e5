# governors-33, governors-34, governors-35, governors-36: more faults in the first fixes of plans and claims

**How they showed.** An attack on [those](bug-governors-2.md) [fixes](bug-clients-3.md), by somebody who had not written them, found all four on real processes.
- `adopt` accepted an era that began with the committee that the plan removes, once that had handed over to the plan's (governors-33).
- Two repeats of an ordinary order with `--json` signed away lost blocks, and nothing said so (governors-34).
- One ledger's header silenced the objection to a plan for the last epoch (governors-35).
- After an upgrade, several users' suspended refunds were one claim that could be paid only to one account (governors-36).

**Cause.** `adopt` checked the source's current committee, but signs the era's first. Consent to a loss came from running a command at the wrong moment. The highest epoch of any ledger counted as reached. And a pay-out needed a claim's whole amount.

**Fix.** `adopt` objects unless the era began with the plan's members, and lists the others. A plan names the ledgers whose lost blocks it abandons, only `propose` after the loss puts them there, and `order` refuses a plan that does not match the ledger's state.
An epoch counts as reached only if more than half of the ledgers have reached it. An earlier release's sum can be paid in parts, each of which leaves a new claim.

**Tests.** `adopts_removed_committee.py`, `abandoned_unseen.py`, `one_ledger_vouches.py`, and `an_earlier_releases_suspense_account_becomes_one_claim`.

**Cost.** A plan that was written before a restore must be written again. A newcomer that adopts an era from before a change of members needs `--override`. A plan file has one more optional field.
