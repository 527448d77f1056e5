# A removed founder could read a closed network for ever (load-2)

**How it showed.** A check from outside removed a founding validator from a closed network, changed the committee again and recovered every ledger.
The founder's identity key still read balances and payments. The key of a later member that was removed in the same way did not.

**Cause.** `Network::listing` listed every validator of the network file, which can never change.

**Fix.** The file lists no validator. A replica or an agent lists the members of its current committee, and a leaver until its handover is certified and
`handover_deadline_ms` has passed on that ledger. Before, a leaver was listed for the whole era. A validator lists the current and the outgoing committee, as it did.
A connection whose key is no longer listed is closed within ten seconds.

**Test.** `testing/regressions/load/removed-founder.py`. The expiry at the deadline and the closing of an open connection have no test of their own.

**Cost.** One look-up for each listed connection every ten seconds, not measured. A leaver can still read a closed network until the deadline, which is a week by default.
