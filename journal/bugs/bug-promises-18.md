# promises-18: replicas with empty disks testified that their ledger had accepted nothing

**How it showed.** A ledger paid 500 EUR and was restored from a backup, while the validators lost their votes. Three replicas of the payee's ledger had empty disks, and the fourth was down.
The restored ledger took the three for a quorum of witnesses, signed again, and the payer had the money back.

**Who found it.** A tester of the fix of [promises-15](bug-promises-15.md).

**Cause.** A replica or an agent that waited to start, for whatever reason, called its testimony complete. That was meant to keep two starting ledgers from waiting for each other.

**Fix.** A waiting replica is a witness only if it would start, were it not for its own witnesses. Its own restore check must pass when silent ledgers are left out, either in its era or in that of a recovery in its pool (`Polls::may_testify`).
So it knows of no loss, and the other ledgers have had their time to show it one. A replica that has lost its votes, or a block that it voted for, must also have heard from every peer, or have its operator's word.
It asks for that word before it names silent ledgers, because two such ledgers would otherwise wait for each other.

**Tests.** `plain/witnesses_without_disks.py`, and `a_ledger_that_knows_of_a_loss_or_may_yet_learn_of_one_is_no_witness_until_its_recovery`.

**Cost.** While fewer than a quorum of validators have their logs, a ledger that starts also waits for every other ledger that has lost data, until that is repaired or its governors have ordered its recovery.
While they have their logs, such a ledger delays the start by 3 s, as a silent one does. No format changed.

**What failed on the way.** The first proposal was to count a replica with an empty disk only once its recovery is in the pool. A ledger that needs no recovery, because one replica still has everything, would then never testify.

Witnesses with *old* disks that nobody can prove old still pass for intact: see [ledger-1](bug-ledger-1.md).
