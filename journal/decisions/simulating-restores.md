# Planners for governors, and restores in the simulation

**The problem.** Most losses that the project has had followed a restore, and each was found by hand, on real processes. The simulation never took a whole ledger back to a backup, and had no agent.
It could not have played a reconciliation either: who is debited was decided between the client's reads and the command's prompts.

## The planners

`crates/relay/governance` now decides, and the commands and the client read, ask and print. No message and no signed byte changed.

| planner | decides |
| --- | --- |
| `lost_history`, `lost_sends`, `reconciliation`, `debited_again` | Who is debited after a restore, whether that list is complete, and what becomes a claim. |
| `recovery`, `survey`, `anchors`, `entries`, `jumped` | Which era is signed for, what a recovery carries, and the objections to a plan. |
| `resumption` | Where an adoption resumes a lane. |
| `order`, `claims`, `approvals` | Whether an order was overtaken, what a pay-out or a closing covers, and which signatures count. |

`resumption` is a binary search over another ledger's answers, so it takes a trait of four questions. Reading every answer beforehand would take a request for each message.
The plan's file, the walk over one ledger's changes in `entries.rs`, and the choice of anchors to withdraw in `trust.rs` are still in the binary.

## Two ways to simulate

**Restoring the simulated replicas** would also play consensus and the restore check. It was not built. The invariants of those scenarios assume one history for each ledger, and an agent's process has threads, files and a wall clock.
Besides, the past bugs needed two or three restores in a certain order, so the number of orders tried matters more.

**One action after another, on the state machines,** was built. Each of three ledgers is a `LedgerState`, or the agent's `State` over a model of a database. A seed has up to seven restores, and in half of the seeds they overlap.
In between come payments, backups, restarts, deliveries from lost histories, replays of old orders and transactions, lower caps, blocked accounts, ordinary recoveries, deferrals, pruned blocks and interrupted commands.
A seed takes about 0.1 s of one core in a debug build.

The check uses none of the relay's records. Account n pays only account n of one other ledger, so two balances show how often it was debited and credited. They must agree with each other, and with what its sender was told, before a restore too.
That last is excused only if both ends of its lane were restored before either's runbook was done.

## What it found

Two of the first 4,000 seeds failed. They had 15,929 restores and 26,413 reconciliations among the others.

- **10000425: a doubt that the backup had yet to report.** A step reports the doubts that the step before has found. In a backup from between the two, the owner could not let them wait again, which is the fix of [governors-100](../bugs/bug-governors-100.md).
  A send that had left since was then in doubt, and a lost payment too. The agent now compares such sends again when a recovery abandons the later steps.
- **10002947: claims that had left the archive.** A ledger was restored twice, and its peer in between. The peer's order that made claims had been pruned from its archive. Such an order moves no cursor, so the list was called complete, and nobody was debited.
  If claims are possible, a list is now complete only if the records reach back to the peer's era 0. That asks for some statements that turn out empty. An exact answer needs the peer's set of claimed positions, which no request returns.

With both fixes, another 3,000 seeds found no bug in the product. Three mistakes were the simulation's own. Its governors paid claims to mistyped accounts, and in 10004912 dismissed one because an equal send had been returned. Under rules 2 its relayer sent acknowledgements without their rows.

## Planted bugs

Eight fixes were taken out, one at a time. `plant-bugs` keeps the six that were caught. They share its one build, and add under 300 seeds to it.

| planted | takes out the fix of | first failing seed, from 10000000 |
| --- | --- | --- |
| `claims-no-lost-payment` | [governors-50](../bugs/bug-governors-50.md) | 2 |
| `calls-a-claim-refused` | [governors-54](../bugs/bug-governors-54.md) | 3 |
| `forgets-a-refund` | [governors-49](../bugs/bug-governors-49.md) | 7 |
| `resumes-after-a-skipped-era` | [governors-69](../bugs/bug-governors-69.md) | 7 |
| `sends-what-was-returned` | [governors-81](../bugs/bug-governors-81.md) | 74 |
| `forgets-an-eras-end` | [governors-80](../bugs/bug-governors-80.md) | 199 |
| not kept | [governors-90](../bugs/bug-governors-90.md) | none in 25 s |
| not kept | [governors-53](../bugs/bug-governors-53.md) | none, since no account pays two ledgers |

## What it does not play

Consensus, validators, the restore check, changes of committee, the SQL itself, accounts that a restore has lost, notices and calls, and messages that their source has pruned. The scripts in `testing/regressions` still cover those, and none was retired.
