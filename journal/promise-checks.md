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

## At `a4f3de78`

Release programs. The check broke 18 promises, other testers of that commit broke 14 more, and 68 held. The list has each verdict.

- Fourteen recorded plays carried 2.8 million messages through 121 faults. No message was lost, repeated, reordered or forged, and no balance was wrong. Four plays were new: a whole ledger on old or empty disks
  until its newest data returns, two lost disks with further crashes during the catch-up, several crashes a second through a change of committee and a join, and random faults among nodes that stutter.
- One play was of full size, with 13 lying validators, three lying replicas and 20,000 messages a second. Its p99 was 3.5 s while the promise's conditions held, at a load average of 167.
  The first checker's `liars` and `fork` held at full size too, and its `repairs` at the small size. The outage that had missed the limit, now of 120 s, had a p99 of 2.5 s.
- It found two more ways in which a restored ledger signs, and so doubles a payment, once validators have lost votes. Nobody asks a ledger that joined after the backup (promises-25), and a validator forgets
  at its next restart that its log was damaged (promises-26). Both came from reading, and were then shown on processes.
- The plays found two false answers that move no money. A late transaction that was called invalid can still use its nonce (promises-27), and a ledger whose admission is decided is denied until some ledger has the change (promises-28).
- The 11 scripts of known issues that were run all showed their bugs, and so did two of three upgrades from `3dea7f5b`. known-16's drain took 67 s at a load average of 273, which says little about its true time.
  Streams from a database fell 22 s behind in one play, which we took for clients-13. The 25 other scripts that CI does not run passed, as did 19 of fixed bugs.
- Ten of the fourteen plays were clean, and three showed only bugs named above. **The last, on a closed network, is not explained:** besides promises-28, no reference replica passed `/readyz` for 90 s at a load average of 465.
  All said that they were overloaded, and no lane was over a second late at the end. It was not counted and not repeated. One more play gave no verdict, because its own script had a race, and was played again.
- Not played: added delay, an outage of ten minutes, a standby agent beside pruning, the first checker's `outage` and `mixed`, stall-5, stall-6, stall-8 and stall-9, floods from many addresses,
  and the known issues that have only a test in Rust or none.
