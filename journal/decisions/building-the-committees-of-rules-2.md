# Building the committees of rules 2, and the switch

**The problem.** [Rules 2](signed-bytes-2.md) were specified on paper. A handover there carries only a step, so it means nothing without the committee before it.
About forty places read the next committee straight from a change or a handover, and stores, snapshots and validators' files of rules 1 had to keep opening.

## Two forms in one program

| option | verdict |
| --- | --- |
| A second set of types | Not built. Each rule of the light client and the host would be written twice. |
| One type, and a version in each store | Not built. It needs a migration for every file that holds a header or a committee, and a version in every call. |
| Tell the forms apart by their first bytes | Wrong: an old header begins with its network's id, and one id in 65,536 begins with the bytes of rules 2. |
| **One type, with a marker before each value of rules 2** | Chosen. Bytes of rules 1 stay as they are, so nothing is migrated. It costs ten bytes a value between nodes, and none in proofs or submissions. |

## Who holds the whole committee

A step could have remembered its result once it was verified. Then a decoded change and a verified one would have had one type, and a missing result would have shown only at run time.
`NextCommittee` holds only what is signed, and `AppliedChange` holds a change with its committee and addresses. Chains, admissions and a ledger's own history store the second.

That stores a whole register for each of a ledger's own changes, so the bound on changes in a day counts those bytes, and not the step's. At 128 ledgers and 100 validators that allows about 56 changes a day, each of which may admit many ledgers.
A light client keeps only steps. When a monitor asks for a committee that only a forged chain has, the ledger applies the steps again from the last committee that it knows.

| a handover, with 100 validators and 128 ledgers | rules 1 (calculated) | rules 2 (a test pins it) |
| --- | --- | --- |
| of a join | over 32,000 bytes | 744 |
| of one new member | over 32,000 | 977 |

## What changed in the specification

| it said | it says | why |
| --- | --- | --- |
| A switch by recovery takes two orders, the second without delay. | One order. A ledger under rules 1 takes its proof as the end of an era. | Review found that stolen governors' keys could use the second order, many epochs later, to seat retired members at once. Two orders also always skip an era, which weakens a rule of adoptions, and the first could not hold a lost header of rules 2. The cost: rules 3 must solve this again. |
| The end of an era has a form without the committee. | It is a recovery proof, as before. | One type fewer, for about 60 kB once in each recovery at 128 ledgers. |
| A proposal has addresses only for what is new. | It may leave out those that stay. | Address records are not built, so nothing could have moved a sitting validator. |
| Commands list the changes since the ledger's epoch. | They list the newest that fit, and the ledger keeps those that it lacks. | A restored ledger shows only the header that it has lost, and not its backup's epoch. |
| `LossStatement` had no form. | It has a checkpoint of either form, with a tag for each. | A ledger that is restored from before the switch states an old checkpoint in a new order. |
| A step had no bound but the register's. | A proposal takes at most 512 KiB, and 512 bytes for each member. | Its addresses alone could take 4 MB, and a decision that no message can carry would end all changes. |

An envelope that does not decode is kept as bytes, and refused when it is executed. If it made its block undecodable, a program with rules 3 and one without would disagree on that block.

## One order for many lanes

The specification let a lane order of one lane hold any change. It now holds only caps, pauses, resumptions and budgets. None of those can make another invalid, so a ledger checks them all and then makes them all, with nothing to roll back.

## What failed

A header in a proof of rules 2 has no rows, and its lists are empty. The client read the adopted era from such a list, got 0, and so refused every source's receipt after an adoption.
Only an end-to-end test under rules 2 showed it. The client now fetches the whole header. Taking the era from the receipt's certificate would have needed no call, but would let one replica pair an old outcome with a new certificate.
