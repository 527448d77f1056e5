# A search for revised keys reads endless changes of committee (open)

**Found by** CI, once, on a starved machine. `a_relayer_takes_no_second_change_until_a_ledger_has_carried_out_the_first` saw 80 changes asked for, in place of one.

**Cause.** The relayer's own chain had not grown. Eight seconds after a process first fails to reach a replica, it searches for revised keys, and reads every change that the validators show.
That needs a connection which has never received a byte. The test counted those requests too, so a run that lasted over eight seconds could fail. The search is as it was in `2fe935e7`.

**Tests.** The guilty validator of the old test now answers only a caller that asks again on one connection, as the relayer's poll does. Its assertions are the same, but it is weaker: it would miss a relayer that read ahead by asking once on each connection. A gauge of the relayer's own epoch would close that gap.
`guilty_validators_cannot_prolong_a_search_for_revised_keys` forces the search, and is expected to fail.

**Left to try.** A search may need many changes while no ledger can be reached, so it cannot stop at one. Pace it by the least time between two changes that a ledger admits.
