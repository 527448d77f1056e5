# Planners for governors, and restores in the simulation

**The problem.** Most losses that the project has had followed a restore, and each was found by hand, on real processes. The simulation never took a whole ledger back to a backup, and had no agent.
What governors sign was decided between the client's reads and the command's prompts, so it could not have played that either.

## The planners

`crates/relay/governance` decides, and the commands and the client read, ask and print.

| planner | decides |
| --- | --- |
| `succession` | A successor's opening balances, and which of its peers' claims to pay. |
| `recovery`, `survey`, `anchors`, `entries`, `jumped` | Which era is signed for, what a recovery carries, and the objections to a plan. |
| `resumption` | Where an adoption resumes a lane. |
| `order`, `claims`, `approvals` | Whether an order was overtaken, what a pay-out or a closing covers, and which signatures count. |

`resumption` is a binary search over another ledger's answers, so it takes a trait of four questions. Reading every answer beforehand would take a request for each message.

## Two ways to simulate

**Restoring the simulated replicas** would also play consensus. It was not built, since an agent's process has threads, files and a wall clock.
Besides, the past bugs needed two or three restores in a certain order, so the number of orders tried matters more.

**One action after another, on the state machines,** was built. Each of three ledgers is a `LedgerState`, or the agent's `State` over a model of a database. A seed has up to seven losses, and in half of the seeds they overlap.
A loss puts a backup in place of the store. Half the time it also damages the journal, rolls it back, or loses or rolls back the whole disk.
In between come payments with repeated keys, calls, new accounts, pay-outs, lower caps, blocked accounts, backups, pruned journals, crashes during a replay, lost logs of votes, true and false words, recoveries and adoptions.
At the end a ledger that is still refused is succeeded. A seed takes about 0.12 s of one core in a debug build.

| the product's own code | models |
| --- | --- |
| Both state machines, the rules of a replay, the agent's proof from its files, the restore check, and the planners | The connector, four validators' logs, and the journals, as maps of blocks. A reference ledger's mirror is modelled as a journal |

The checks use none of the relay's records. A record that no fault touches holds every signed block, with a digest of the books after it. Account n pays only one account of one other ledger, so two balances show how often it was debited and credited.
A successor's balances must pass the same check. A lane is excused only if the file says that it may lack a payment, which it may say only if the peer has pruned, or one end lacks the other's recovery. The total is never excused.

## What it found

The first search played the procedure that let a ledger go on without signed blocks. Two of its first 4,000 seeds failed: a backup had a doubt that its agent had yet to report, and a list of lost payments was called complete although their claims had been pruned. Both went with that procedure.

The present search has found no bug in the product. Of its first 2,000 seeds, 63 failed for two mistakes of its own.

- **A vote was taken for a proof.** The invariant first said that a block vanishes only if no validator that answers has *seen* it. In seed 10000236 a whole disk is rolled back, and one validator has voted on a later block, but has lost that header in a restart.
  A faulty validator could report such a vote too, so it bars nothing, and the ledger forks. What holds is that no validator that answers still has the signed header, and that a certified block vanishes only if a signer has lost its log as well.
- **Validators with new logs never caught up** with a ledger that had no checkpoint yet, so no word counted.

With both mended, the seeds from 10000000 to 10002000 pass. The last 1,300 of them had 5,164 restores, 12,276 replayed steps, 1,506 recoveries and 503 successors. A fork beyond the fault model ended 101 of them early.

## Planted bugs

`plant-bugs` takes out seven rules, one at a time. Each is caught.

| planted | first failing seed, from 10000000 | how it shows |
| --- | --- | --- |
| `forgets-a-key` | 0 | A replay gives other books. |
| `replays-a-refused-credit` | 5 | The same. |
| `believes-a-copy` | 16 | A block vanishes with no word and no rollback. |
| `counts-a-later-vote` | 20 | A certified block vanishes. |
| `debits-a-refused-payment` | 20 | A successor's account has paid what its payee never got. |
| `word-without-logs` | 175 | A certified block vanishes. |
| `ignores-a-later-header` | 341 | A block vanishes whose header a validator holds. |

## What it does not play

Consensus, rules 1, changes of committee, forks and forgeries, a standby agent, the SQL itself, the journal's and the mirror's files, messages that their source has pruned, two ledgers that end together, and a successor's life after its opening.
The scripts in `testing/regressions` cover those, and the state machine's own tests play successions of several ledgers.
