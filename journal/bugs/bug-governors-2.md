# governors-2, governors-8, governors-9, governors-13, clients-12: members and governors signed what they were not shown

**How they showed.** A check of the governors' commands on real processes found the first four, and an independent review of the commands found clients-12.
- In a folder without the last trust anchor, the runbook for a restored backup brought back a replaced committee, whose keys then forged 10,000 EUR (governors-2).
- A plan's proposer could hide an asset or the era 2⁶⁴ - 1 in it, which blocked every later recovery (governors-8).
- `committee show` left out a newcomer's identity key, no command showed a limit order before it was signed, and `recovery order` showed the wrong members (clients-12).
- `adopt` and `order` took another recovery for the plan's, and a newcomer could not adopt an earlier one (governors-9). `committee approve` said "Decided" of any proposal below the trust anchor (governors-13).
- `recovery propose` only warned when it could not read the evidence (the first item of known-23, from the project's own documents).

**Cause.** The commands trusted the file and the folder, signed first and printed afterwards, and identified a recovery by only its era or only its members.

**Fix.** Every command that signs now prints all of it first, and asks at a terminal. `limits show FILE` and `recovery show PLAN` do the same for scripts. A member is shown with a fingerprint of its whole entry, which `committee candidate` also prints.
`propose`, `order` and `adopt` compare the plan with each ledger's newest signed header, and refuse on any disagreement unless the governor adds `--override`. An era that skips is always refused.
A recovery is identified by its era, epoch and committee, and a plan records the eras that had begun when it was written.

**Tests.** `replaced_committee_returns.py`, `unseen_in_plan.py`, `unseen_identity.py`, `blind_order.py`, `recovery_order_diff.py`, `adopted_too_early.py`, `rival_plan_in_effect.py`, `newcomer_cannot_adopt.py`, `decided_below_anchor.py` and `unread_evidence.py`.

**Cost.** A silent ledger delays each recovery command by ten seconds or more, and `propose` by a minute, after which it needs `--override`. A ledger with a committee of its own makes every governor add that flag. A plan file has one more optional field.
