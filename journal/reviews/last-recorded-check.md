# The last recorded check

One run of `4117d8db`, with 40 validators and every kind of ledger, under load and 33 faults. **It lost, repeated and reordered no payment, and gave no wrong answer about one.
It missed the promised ten seconds, on the database's lanes.** Separate trials found five wrong results of calls after a restore. The first two are [fixed](../bugs/bug-acore-1.md). [The same play after the last fixes](#after-the-last-fixes) was clean.

## Method

The reviewer, a model, wrote none of the product's code. It played an earlier reviewer's script with [the recorder of the random faults](../../testing/checker/chaos), once, with seed 2.
The programs were unchanged, each in its own network namespace. They had 32 cores to themselves, and their data was in memory.

| | |
| --- | --- |
| ledgers | Six, all private: three reference ledgers, a PostgreSQL database, a chain on anvil with four sealers, and the SQLite example. There are 2 million accounts, and the retention is 30 s. |
| liars | One replica, which equivocates, and two of four relayers throughout. 13 validators from step 8. |
| load | 10,000 messages a second, half the brief's, among the reference ledgers and the database, which receives about 4,000. The recorder adds marked transfers, notices and calls on all 30 lanes, and keeps asking two gateways about them. Some are resent, badly signed, overdrawn, late or for nobody. |

The faults of a step come together. After each step, every honest node must be ready and every lane current within 45 s. Steps 1 to 3 and 8 stay within the conditions of P4. A message that waits through another step is timed from that fault's end.

| step | seconds | faults |
| --- | --- | --- |
| 1 | 12 | Kill 13 validators, a relayer, a gateway, a sealer (empty disk) and a replica each of two ledgers (empty and stale disks). |
| 2 | 12 | Cut off 13 validators, a sealer and, one way, a replica. Pause a replica and a relayer. |
| 3 | 12 | Pause 13 validators and a sealer. Cut off a replica and a relayer. Kill a replica and damage its disk. |
| 4 | 5 | Kill a whole ledger, the database and the connector, and pause the chain, during a change of committee. |
| 5 | 10 | Kill 14 validators (13 with empty disks), all sealers (empty disks) and both agents. |
| 6 | 5 | Split a ledger in two, pause the database, and cut off the connector's agent and the chain. |
| 7 | 4 | Cut off the database with its agent, pause the connector's agent, and kill both honest relayers (empty disks). |
| 8 | 12 | Restart 13 validators as liars, which they remain. |
| 9 | 1 | Kill every node but the chain and the gateways. |

`check.py` verifies every hash and signature, and holds each answer against the earlier receipts. A second checker, with its own rules, reads only the JSON: one receipt for each marked message, their order, no "not yet" after a receipt, and the closing balances.
It caught each of three faults that were planted in this record. At the end, one proof of each lane is exported, and verified offline with the first network file, whole and with one bit changed.

No unsynced write was lost, and the run had no restore, recovery, accepted forgery, join, change of keys, upgrade or long outage. The script and the second checker are not in the repository.

## Results

| | |
| --- | --- |
| record | 2,434,443 messages (9,540 a second), of which 9,742 were marked, 68,622 answers and 16,289 headers. |
| payments | None was lost, repeated or reordered, and all 96 balances were exact. No node ended by itself. |
| answers | None was wrong. 955 requests got 503, and 1,020 no reply. Six readers of notices were told that their cursor, 33 to 50 s old, had been pruned. They do not begin again, so those accounts' later notices went unread. |
| commands | All 30 proofs verified as delivered, and no altered one did. `health` exited with 1 in step 5. All four pieces of evidence named only liars. |
| final to applied | p50 0.27 s, p99 19.4 s, at most 30.0 s. While promised, the p99 was **18.5 s**: 18.8 s on the database's lanes, and 4.7 s on the others. |

| step | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99 while promised, s | 0.9 | 0.2 | 0.5 | **19.0** | **13.8** | 0.6 | 0.3 | 0.5 | **19.1** |
| the same, among reference ledgers | 0.6 | 0.2 | 0.5 | 8.9 | 0.5 | 0.2 | 0.1 | 0.4 | 1.8 |
| until all was ready and current, s | 2.4 | 1.6 | 14.6 | 37.6 | 40.8 | 5.4 | 1.5 | 1.7 | **over 45** |
| load average | 52 | 46 | 66 | 110 | 135 | 123 | 115 | 120 | 141 |

A column has the messages that became final from that step to the next. The checker's own window for step 9 ends 5 s after it, and has a p99 of 26.6 s.

## Failures

| | promise | what happened | cause |
| --- | --- | --- | --- |
| 1 | P4, P46 | After steps 4 and 9, deliveries to the database were 19 s late. After step 9 its four streams were 18 to 19 s behind. | PostgreSQL took 11 and 13 s to recover. Its replay took 10 and 11 s, and got only 4 and 5 s of a core. The agent needed 3 s more, and the backlog then drained slowly. This is a [known issue](../../README.md#known-issues). |
| 2 | P4 | After step 5, deliveries to the database were 14 s late, though its server had not stopped. | The agent took 6 s to start. It then had a backlog of 16 s beside the new load, on a saturated machine. |
| 3 | P46 | After step 9, four streams into the chain were 10.6 to 10.8 s behind. | The sealers took 7 to 9 s to become active. |
| 4 | P18 | After step 9 the wait ran out. Every lane was then current, but two honest replicas of the liar's ledger failed `/readyz`. | Very likely they said that it "cannot keep up". Its replicas did so in 69 of 187 answers of `health`, and no other ledger's ever did. In two small runs, 26% and 2% of the probes of such a ledger failed for that reason, and none did in a run without a liar. |

Sealers also dropped accepted certificates unchecked, as in [finding 6](every-kind.md#findings) of an earlier check.

An earlier rehearsal, with seven validators and 300 messages a second on five busy cores, also lost nothing and answered nothing wrongly. It failed P4 (44 s after step 9), P18 (three waits) and P46 (27 streams), for reasons that were not found.

## Calls after a restore

These ran on two or three ledgers of one replica each, by the runbook. Each failed twice, and passed without its trigger. The first two passed on `bb0e995c`, and so came with [the fix of xfix-2 and xfix-5](../bugs/bug-xfix-2.md).

| | what happened | cause |
| --- | --- | --- |
| 5 | A call that had expired while its destination was down was applied, 6 s late, and its onward call left. | It took the listed onward call of an equal call on another lane for its own. |
| 6 | After both ends had been restored, new calls were applied and got no reply. | A listed reply is known by its call's number, which the source's restore had reused. |
| 7 | A bid had been stored, and answered with yes. After a restore past the closing time it was still "applied", but gone. | Earlier times are tried only if a call fails, and this contract answers no instead. |
| 8 | A seat went to the caller that had been told no, and not to the one that had been told yes. | Lanes are delivered again in another order. |
| 9 | A call whose source had no outcome was refused after a restore, although its onward call stood. | Its contract traps after a closing time, and earlier times are tried only for a call with an outcome. |

## Verdicts

These are of [the list](../../testing/promises.md), from the run, those trials and the [known issues](../../README.md#known-issues) of `4117d8db`, which were not replayed. "Held" means only that none of them breaks the promise.
Of 342 promises, 71 held, 128 are broken and 143 were not exercised. Each is listed once, under its first cause.

| verdict | why | promises |
| --- | --- | --- |
| broken | In the run: failures 1 to 4. | P4, P18, P46 |
| broken | The checker counts those against every promise of a timely or unaided return. | P7, P10 to P12, P86, P89, P142, P143, P180, P200, P247 |
| broken | Calls after a restore: failures 5 to 9. | P26, P33, P177, P213, P219, P295 |
| broken | Known issues: a restore can lose money, pay twice or fork. | P2, P3, P13, P14, P23, P27, P28, P37, P56, P70, P72, P73, P81, P109, P176, P201, P210, P214, P215, P267, P293, P296, P297, P299, P302, P305, P319, P323 to P326 |
| broken | Known issues: a copy is missing, or falsely called good. | P82, P101, P103, P108, P111, P253, P265, P288, P289, P291, P294 |
| broken | Known issues: wrong answers. | P9, P20, P29, P35, P40, P44, P50, P52, P75, P78, P127, P186, P207, P221, P226, P235, P241, P315, P331, P332 |
| broken | Known issues: leaks, and guilt that goes unnamed. | P5, P36, P65, P66, P68, P152, P164, P188, P190, P192, P227, P318, P321, P322 |
| broken | Known issues: something stops. | P21, P79, P90, P91, P94, P98, P153, P165, P166, P194, P195, P244, P248, P266, P282, P300, P309, P327, P329 |
| broken | Known issues: late delivery. | P8, P57, P59, P60, P63, P124, P134, P216, P328, P340 |
| broken | Known issues: growth, and the rest. | P96, P128, P218 |
| held | The record has cases, and none breaks it. | P1, P22, P24, P25, P32, P38, P39, P41, P43, P47 to P49, P55, P62, P64, P74, P76, P77, P83, P139, P145, P228, P229, P231, P233, P246, P254, P257 |
| held | The same, but the record covers only part of the line. | P15, P17, P30, P42, P45, P51, P88, P93, P106, P119, P148, P175, P178, P179, P181, P183, P185, P189, P198, P199, P202, P206, P209, P211, P212, P224, P225, P230, P232, P234, P236 to P239, P251, P255, P256, P258 to P260, P271, P304, P308 |
| not exercised | The record has no case, or no check judges it. P6 needs twice this load. | P6, P16, P19, P31, P34, P53, P54, P58, P61, P67, P69, P71, P80, P84, P85, P87, P92, P95, P97, P99, P100, P102, P104, P105, P107, P110, P112 to P118, P120 to P123, P125, P126, P129 to P133, P135 to P138, P140, P141, P144, P146, P147, P149 to P151, P154 to P163, P167 to P174, P182, P184, P187, P191, P193, P196, P197, P203 to P205, P208, P217, P220, P222, P223, P240, P242, P243, P245, P249, P250, P252, P261 to P264, P268 to P270, P272 to P281, P283 to P287, P290, P292, P298, P301, P303, P306, P307, P310 to P314, P316, P317, P320, P330, P333 to P339, P341, P342 |

## After the last fixes

The authors repeated the play once, unchanged and with the same seed, on `1762b388`. Both checkers were clean.

| | |
| --- | --- |
| record | 1,213,737 messages, 33 faults and 47,972 answers. All 96 balances were exact, and all 30 proofs verified. |
| final to applied | p50 0.04 s, p99 9.5 s, at most 11.8 s. While promised, the p99 was 2.7 s, and the worst 4.5 s. |
| until all was ready and current | At most 6.1 s after each step, which is why the run was shorter. |
| load average | 26 to 35, against 46 to 141 above. |

No fix between the two runs was aimed at failures 1 to 4, so they still count. The host took up to 59 % of the processors' time in the hour of the first run, which may explain them, but that was not measured during it.
