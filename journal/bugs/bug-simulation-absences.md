# The simulation was too mild to find a halted ledger

**How it showed.** An independent review of the replica found three ways in which one Byzantine replica halts its ledger for good ([ledger-2](bug-ledger-1.md),
[ledger-3 and ledger-8](bug-ledger-3.md)). With all three bugs in, 7,600 new seeds of the simulation had passed.

**Cause.** The simulation's Byzantine replica only forged items. It never withheld a vote or a signature, and no node was away for more than a few seconds.

**Fix.** The seeds from 5,000,000 play an absence of up to 25 s, against a retention of 1, 3 or 60 s. One honest replica, 13 validators and a relayer are down or cut off.
Meanwhile the Byzantine replica approves only its own blocks, delays all decisions, withholds its signatures, or only serves nothing. Then the absent nodes return, as many
others stop, and every payment must be delivered within ten seconds.

**Test.** `testing/sim/plant-bugs` takes out each of the three fixes in turn, and these seeds must find each.

**Cost.** A seed takes a few seconds of one core. The simulation still has no bandwidth, so it cannot find a bug such as [ledger-6](bug-ledger-6.md).
