# The checks of the promises

Each check is made by somebody who wrote none of the code, with every node as its own process, against [the list of promises](../testing/promises.md).

## At `3dea7f5b`

Release programs, in 104 runs. 54 promises were broken, 41 held, and 5 were not checked (P6, P58, P59, P65 and P93). The list has each verdict.

- Twenty recorded plays carried 2.0 million messages through 243 random faults, on ledgers of one to seven replicas. No message was repeated, reordered or forged, and no balance was wrong.
  Three records have gaps, in which a loss is not ruled out. The wrong answers were all known bugs.
- It found promises-12 and promises-13, which are fixed.
- The load average was 100 to 900, and most plays broke a time limit. The machine was shown to be the cause for only one of them. Four later plays met every limit. Ten runs gave no verdict.
- No full-size network was played, and no link had added delay.

## After the first fixes

Only the second outside checker was repeated: five plays of 140 s with debug programs, each with a database, a join and a retention of 5 or 10 s, at a load average of 140 to 500.
**None passed outright.** None reported a lost, doubled or falsely settled message, a wrong balance or a broken time limit.

| seed | faults | what the checker said | our reading |
| --- | --- | --- | --- |
| 71000 | 22 | P35, P43, P45, P94 | That build did not yet have the fixes of promises-6, promises-7 and promises-9. The first three did not recur with them. |
| 71001 | | no verdict | Its flags were wrong. |
| 71001 | 26 | P26 | [A fault of the checker](bug-safety-24.md). |
| 71002 | 27 | P26, P94 | The same, and "there is no ledger 3" for 7 s while both honest relayers were dead. That was probably true, but was not verified. |
| 71001 | 29 | P94 | With the checker mended. The three failures that it printed, of five, were a true "cannot tell" while a database was down. |

`power-cuts.sh` lost nothing in 15 cuts after the logs had changed, and still fails when syncs do nothing.

## At `c0a2f873`

Release programs. 70 promises held, 29 were broken, and P6's rate was not checked. The list has each verdict.

- Twenty-eight recorded plays carried 4.2 million messages through 477 faults, on ledgers of one to seven replicas. No message was repeated, reordered or forged, and no balance was wrong.
  Two records have gaps, because the recorder was starved. Both plays were clean with less load and a longer retention.
- It found [promises-15](bug-promises-15.md), in which a restored ledger forks, and promises-14 and promises-16. The other broken promises were known issues.
- Testers of the clients and of the operator's tools found 16 more bugs in that commit. They are not in the verdicts, and break more promises.
- Of 46 runs that did not pass, 25 were the scripts of open bugs. Three faults of the checks were mended, and three scripts passed only on a second run.
- The load average was 100 to 400, so missed time limits were neither counted nor cleared. One play with an outage of 150 s and three missed handovers had a p99 of 11.4 and 17.2 s, and must be repeated on a quiet machine.
- Full size, added delay and an upgrade were not played. **The fixes of restores, forgeries and anchors came later, and this check has not been repeated on them.**
