# A search for revised keys read endless changes of committee

**Found by** CI, once, on a starved machine. `a_relayer_takes_no_second_change_until_a_ledger_has_carried_out_the_first` saw 80 changes asked for, in place of one.

**Cause.** The relayer's own chain had not grown. Eight seconds after a process first fails to reach a replica, it searches for revised keys. That search read every change that the validators showed,
and kept them all, so the next one went on from there. A guilty quorum could fill the process's memory.

**Fix.** One search reads at most 400 changes from the validators, and keeps none after the last that revises a key. The search for [joined ledgers](bug-core-4.md) has the same bound.

| option | why not |
| --- | --- |
| Pace the search by a ledger's rate of changes | Until it has read them, a process cannot tell 30 honest changes from 30 guilty ones. Among 40 validators each would take 211 s, while a replica waits for its next key. |
| Search only if a validator says that it knows a later revision | A guilty one would say so. |

**Tests.** The first test now reads the gauge `relayer_epoch`, and its guilty validator answers every caller again, as it did in `2fe935e7`. It waits until a search has read all that it may.
`guilty_validators_cannot_prolong_a_search_for_revised_keys` allowed 10 changes while it was expected to fail, which only pacing could have met. It now allows the 400, and also requires that a search ends and that the next begins at the same change.
