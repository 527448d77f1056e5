# The checks of the promises

Each check is made by somebody who wrote none of the code, with every node as its own process, against [the list of promises](../../testing/promises.md).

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
| 71001 | 26 | P26 | [A fault of the checker](../bugs/bug-safety-24.md). |
| 71002 | 27 | P26, P94 | The same, and "there is no ledger 3" for 7 s while both honest relayers were dead. That was probably true, but was not verified. |
| 71001 | 29 | P94 | With the checker mended. The three failures that it printed, of five, were a true "cannot tell" while a database was down. |

`power-cuts.sh` lost nothing in 15 cuts after the logs had changed, and still fails when syncs do nothing.

## At `c0a2f873`

Release programs. 70 promises held, 29 were broken, and P6's rate was not checked. The list has each verdict.

- Twenty-eight recorded plays carried 4.2 million messages through 477 faults, on ledgers of one to seven replicas. No message was repeated, reordered or forged, and no balance was wrong.
  Two records have gaps, because the recorder was starved. Both plays were clean with less load and a longer retention.
- It found [promises-15](../bugs/bug-promises-15.md), in which a restored ledger forks, and promises-14 and promises-16. The other broken promises were known issues.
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

## At `37c323b8`

Release programs. The check broke five promises, all by known issues. Other testers of that commit broke 20 more, 73 held, and the rates of P6 and P8 were not checked.

- **None of the ten recorded plays passed outright.** They carried 5.8 million messages through 85 faults. Six records are complete, and show no lost, repeated, reordered or forged message and no wrong balance. In the other four a loss is not ruled out.
- The load average was 100 to 800 and a sync took 80 to 430 ms, so later plays kept their data in memory. Eight plays missed time limits or did not finish. The two full-size plays that finished had a p99 of 93 and 64 s: probably the machine or known-16, and **not cleared**.
- In four plays, `limits resume` just after a join said that it could not tell, and worked when repeated. Streams were up to 16 s late in one play with its data in memory, and five proofs lacked their outcome in another play.
- Receipts from a slow database collapse: at 25 payments a second and 50 ms between agent and server, 2 to 4 came each second, and the rest got a true 503. One play showed the same for 300 s. We took it for overload, and it has no number.
  Its script passed at 0, 4 and 20 ms, but for one run at 4 ms whose proxy shared the clients' process.
- The unexplained closed network of the last check was very probably a slow disk. The same stall came back on open networks while a sync took 200 to 390 ms, and not on replicas with their data in memory.
- The first checker's five small plays held, except for a stale expectation (clients-67). `power-cuts.sh` lost nothing in 20 cuts. 29 scripts passed, one after a run without a verdict, and four scripts of known issues showed their bugs.
- Not played: added delay, full disks, a backlog of 12 million, a standby agent beside pruning, floods from many addresses, users-20, stall-42, some scripts that CI runs, and the known issues that have only a test in Rust or none.

## At `2dca2952`

Release programs, in 30 runs, none of which was repeated. 60 promises held, 36 were broken, and 4 were not checked (P6, P19, P61 and P85). The list has each verdict.
The runs showed five of the 36. The other 31 are those that an open known issue breaks, by our reading of its entry. Earlier checks did not count such promises, so the totals cannot be compared.

- **None of the three recorded plays passed outright.** They carried 2.2 million messages through 56 faults. All three records are complete, and show no lost, repeated, reordered or forged message, no wrong balance and no false answer.
- **The full-size play missed the ten seconds, with a p99 of 29.6 s.** It had 13 lying validators, two lying replicas, two databases and only three faults, and carried 14,000 of the 20,000 messages a second that were offered.
  One database applied about 3,300 a second, and its lanes had not caught up 50 s after either heal. It applied 13,000 a second once the load had stopped. The other took 10 s to come back from a crash,
  which made a stream 10.7 s late, and 30 s more to catch up. The play raises the budgets, where known-16 asks to lower them for so slow a database. We took this for known-16 on an overloaded machine, but it is **not cleared** by a run on a quiet one.
- The two small plays, one of them on a closed network, had a p99 of 0.6 and 2.9 s while the promise's conditions held. Starved replicas were all ready again within two seconds.
  **Both failed on P94:** each first `limits resume`, just after the `committee approve` of a join, exited with 3, since it "learnt too late of a newcomer". That is true and changes nothing, and the next try worked.
  The plays do not wait for the handovers, but the runbook does not clearly ask for that either.
- The first checker's five small plays held, and `power-cuts.sh` lost nothing in 19 cuts. 23 scripts passed, and those of promises-27 and known-18 showed their bugs.
- The three plays ran side by side, and took the load average to 207 on 32 cores. It was 120 to 440 in the other runs. **All data was kept in memory,** so no run met a real disk's syncs.
- Not played: added delay, full disks, a long outage or a backlog of 12 million, narrow links between replicas, a standby agent beside pruning, a hostile connector, the sponsors' quotas, floods from many addresses, an upgrade, and the other known issues.
  The three plays drew empty disks, but no old or damaged ones. The scripts of the bugs that were fixed since `37c323b8` were left to CI.

## At `4847576a` and `cad92025`

Two of seven recorded plays passed. [That check](runbook-check.md) has each verdict.
