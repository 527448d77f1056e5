# The recorded check of `0fe20c73`

**It found four wrong answers, and no lost or repeated payment that it could confirm.** It recorded what clients sent and got, on unchanged programs with archives, and checked that against a list of 207 promises. [The table](../bugs/open-bugs.md) has the finds' present states.

| verdict | promises |
| --- | --- |
| held in its own record | 94 |
| held in part | 6 |
| held only by a script of the project, which is no independent check | 48 |
| broken | 9 |
| not exercised | 50 |

The check of `42474383` had left 121 unexercised, of which this one took up 76. The known bugs were not all played again, so "held" does not mean that one is fixed.
Every network had four validators, three cores and its data in memory, on a machine with a load average of up to 150. There was no power cut, and no full load.

## Finds

| id | what happened | runs |
| --- | --- | --- |
| record-4 | A chain's numbered account had an empty statement, marked complete. | 3 of 3 |
| record-5 | A pay-out had a payment's id in `tidewater.received`, and no row or event in the archive. | 3 of 3 |
| record-6 | After a peer's recovery every earlier row had another `message`, so readers would reverse or repeat true credits. | 3 of 3 |
| record-7 | Python raised `NotYet` for an applied payment when its gateway hung. | 2 of 2 |

Those broke six promises: true answers, unique ids, a listener's rows, complete statements, cursors and webhooks. [The upgrade's bugs](check-of-the-upgrade.md) broke two more. The ninth was three proofs without a known outcome, on starved cores, which is K24.

## What held

| play | size |
| --- | --- |
| Four of `testing/checker/chaos`, private and with liars. Two were clean, and the others are below. | 25,000 messages, 194 faults, 93,000 answers |
| Two databases with archives and webhooks | 10,513 sends, 42 faults |
| Python and the commands, on two reference ledgers and a chain | 1,615 payments, 46 faults |
| The project's scripts, with archives | 86 |

The two new checkers were not tried on falsified records.

## Leads

- **One play failed:** it called 19 database sends lost, and five balances differed. Its listener had read nothing for 28 s, and `prune` kept 15 s. So the rows were very probably pruned unread, and the archives list those that were looked up. The same seed was clean without the other networks and the final gaps.
- Another play shared its cores with two networks. It was late, one episode did not settle in 90 s, and the streams into a ledger with new keys stood for up to 150 s.
- Python's `verify` words a refusal differently from the command's.
- A transfer to a chain's gateway contract is refused with a reason that is false for a chain.
- An archive rewrites the files of another network's store before it refuses it.
