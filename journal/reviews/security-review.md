# A security review of capture, accountability and governors

The documents claim that a captured ledger hurts only itself and others up to their limits, that every accepted forgery freezes its
lane, and that governors are confined. A reviewer who wrote none of it attacked the code, without reading its design notes, in three roles:
with every replica key of one ledger, as a quorum of validators, and as one ledger's governors.

The signed bytes and the rules that judge them held. No attack took value beyond a cap, replayed a message or named an honest validator.
What broke was the machinery around them: queues that an attacker can fill, and work that it can order from somebody else.

## What broke, and is fixed

Each has a test against the production code, which failed before the fix. The exception is the quorum's long chain of invented members: only
its twin, by governors, was run before the fix. The two in `committee/tests/committee/process.rs` run validators
on real sockets and disks. The rest drive the cores, so they show the defect and not its cost on a running network.

### A guilty quorum forges, and the lane does not freeze

| attack | cause | fix |
| --- | --- | --- |
| Forge a handover to the same members, then 16 deliveries with time 0. | The monitor checked only a suspect's committee, not its epoch. The 16 could be neither refuted nor cleared, and held every place for good. | A suspect must be of a true term, with the right number of lanes. |
| Forge at height 0 while the source is busy. | The monitor read proofs under one tip and compared them with the next. It found nothing, and cleared the forgery as pruned. | A request keeps the checkpoints from which it was planned. |
| Keep showing harmless certificates with early times. | The earliest time always went first. | A certificate ranks by the source's time when it was shown, if that is later than its own. |
| Show a relayer, through one faulty replica, a valid dispute of over 2 MiB. | No ledger takes it, but the dossier then held the real dispute to be redundant. | The dossier takes nothing that a ledger would not. |
| After a recovery, convict 256 invented committees of the old era. | The dossier had no room left for the new era's evidence. | The first piece of each era and offence has a budget of its own. |
| Keep every replica's pool full of forged handovers. | Evidence shared 32 places with them. | Each kind and source has 8 places. |
| Replay harmless evidence from many connections. | All evidence waited in one queue on each replica, and a valid replay is not penalised. | Evidence that would freeze an open lane has a queue of its own. Whoever sends to it freezes the lane or is caught. |
| Submit evidence with thousands of invented members. | Each costs a pairing, and the sender pays nothing. | A chain may go four committees' worth of keys beyond the one that the ledger knows. More is "not yet". |

### A captured ledger hurts others

| attack | cause | fix |
| --- | --- | --- |
| Call a contract on ledger B that passes each call on to C. | Only the origin limits fuel, and B counted only what it burned. In one second B put all of 1,000 calls of a million fuel on its lane to C, where an honest source lets out 32. | Each source may pass on fuel at the honest rate. Beyond it, its own lane waits. |
| Call a contract that replies with 60 KiB, and never acknowledge. | The lane's limit counts messages: 16 million such replies are about 1 TB. | Contracts may have 256 bytes unacknowledged for each message of that limit, 4 GB. |
| Submit many forks of itself. | They filled the pool's 32 places, and kept out other ledgers' handovers and evidence. | The same 8 places for each kind and source. |

For forwarded fuel, trapping would have been simpler than waiting, but it would fail honest calls whenever a backlog drains. A rate below the honest
one would let an honest ledger's user stall its lane. For replies it is the other way round: two ledgers that each waited for the
other's acknowledgement would wait for ever, so the call traps, as it does on any full lane.

### A ledger's governors, with its replicas, hurt others

All of these begin with a recovery that names an invented committee. No honest validator signs for it, but everybody listened to it.

| attack | cause | fix |
| --- | --- | --- |
| Name an honest validator's identity and address under many names. | A follower opened a connection for each, and the validator closed that caller's oldest: the one that served all other lanes. | Each identity is dialled once for a committee. One that no other ledger has gets twice the founders' number of connections, for two epochs at a time. |
| Have the invented members equivocate. | Every collecting validator stored a file for each, and passed it to every ledger. | A validator stores evidence only against committees on its own chain. |
| Have them vote on other sources. | Those sources' aggregators kept a vote for each identity for ever, and took them as hints of a handover. | At most 1,024 are kept, and only sitting members hint. |
| Show relayers large evidence in ever new eras. | The dossier counted pieces and not bytes (76 MB from 40), and offered each to every ledger every 10 s. | Budgets in bytes. Only evidence of the source's current era is offered again. |
| Submit such evidence to other ledgers. | As above: a pairing for each invented member. | The same bound on unknown keys. |

Two changes rest on reading alone, and have no test of their own: offering only current evidence again, and shortening the relayer's queue of
evidence from 64 pieces to 1, so that its senders take turns.

## What broke, and took a new rule

**A forgery between a recovery and its adoption froze nothing.** The source makes no more headers of the old era, and nothing conflicts across
eras, but the destination still believed the old committee, for as long as its governors took. A new clash that compares times would not do, since the
forger picks the time. Now a relayer brings each destination the proof of the recovery, and the light client takes no certificate until the
adoption. It is no offence and names nobody. The test is `a_forgery_between_a_recovery_and_its_adoption_is_refused`.

## Seen in the code, and not tried

- Replayed evidence still shares one thread with every stranger's first submission, so it can delay a relayer that has just connected. And each new
  connection may put one invalid piece in the queue for evidence that freezes.
- Evidence carries the whole chain of its era, and no ledger takes more than 2 MiB. After about 250 handovers of 40 members in one era, true evidence no longer fits.
- A source's replicas alone can sign forks of 256 future eras, and so fill a relayer's room for forks of that source.
- A greedy user's calls, like a captured ledger's forwarded ones, can take about all of the fuel that a lane is guaranteed on its destination.
- With two ledgers, `Roster::prevailing` lets either one decide which committee is shown.

## What held

These were followed through the code, and no exploit was found. That is weaker than a test.

- **Framing.** Lanes of size 0 with false roots, sizes near 2⁶⁴, checkpoints slipped between signed ones, a lower epoch or era after a higher one, two
  recoveries of one era, founders' names on other keys, and a finality proof paired with a vote.
- **Minting.** Refunds, cancelled and expired transfers, a rate announced by a captured destination, and release across a freeze. None lowers a position or passes a cap.
- **Replay.** Orders, recoveries and adoptions used twice, a second adoption over reopened leaves, and an adoption with the era's earliest header.
- **The committee.** A recovery's committee or its changes entering a validator's own chain, skipping the delay with a header that is not lost, and keeping retired keys past the deadline.
- **A ledger's record of evidence.** What freezes a lane is kept however full the record is.

## Found afterwards by the simulation

A header of an invented era made a relayer's monitor ignore the true era from then on, so three of the first eight seeds that capture
a ledger never froze its lane. The monitor now sets such a header aside until it has the recovery that began the era.
