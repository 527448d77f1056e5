# The last recorded check

**This page has one run, with seven validators, from before the last fixes. The run with 40 validators had not been made when it was written.**
That run lost, repeated and reordered no payment, and gave no wrong answer. It missed the promised times, on a busy machine.

## Method

The reviewer, a model, wrote none of the product's code. It played a script of its own with [the recorder of the random faults](../../testing/checker/chaos), on unchanged programs, each in its own network namespace.

| | |
| --- | --- |
| ledgers | Six, all private: three reference ledgers, a PostgreSQL database, a chain on anvil with four sealers, and the SQLite example. The retention is 30 s. |
| liars | One replica and two of four relayers throughout, and f validators from step 8. Of 40 validators f is 13, and of seven it is 2. |
| load | Background messages among the reference ledgers and the database. The recorder adds marked transfers, notices and calls on all 30 lanes, and keeps asking two gateways about them. Some are resent, badly signed, overdrawn, late or for nobody. |

The faults of a step come together. After each step, every honest node must be ready and every lane current within 45 s. Steps 1 to 3 and 8 stay within the conditions of P4. A message that waits through another step is timed from that fault's end.

| step | seconds | faults |
| --- | --- | --- |
| 1 | 12 | Kill f validators, a relayer, a gateway, a sealer (empty disk) and a replica each of two ledgers (empty and stale disks). |
| 2 | 12 | Cut off f validators, a sealer and, one way, a replica. Pause a replica and a relayer. |
| 3 | 12 | Pause f validators and a sealer. Cut off a replica and a relayer. Kill a replica and damage its disk. |
| 4 | 5 | Kill a whole ledger, the database and the connector, and pause the chain, during a change of committee. |
| 5 | 10 | Kill f + 1 validators (f with empty disks), all sealers (empty disks) and both agents. |
| 6 | 5 | Split a ledger in two, pause the database, and cut off the connector's agent and the chain. |
| 7 | 4 | Cut off the database with its agent, pause the connector's agent, and kill both honest relayers (empty disks). |
| 8 | 12 | Restart f validators as liars, which they remain. |
| 9 | 1 | Kill every node but the chain and the gateways. |

`check.py` verifies every hash and signature, and holds each answer against the earlier receipts. A second checker, with its own rules, reads only the JSON: one receipt for each marked message, their order, no "not yet" after a receipt, and 96 closing balances.
It caught each of three faults that were planted in a record. At the end, one proof of each lane is exported, and verified offline with the first network file, whole and with one bit changed.

The nodes' data was in memory, so no unsynced write was lost. No restore, recovery, accepted forgery, join, change of keys, upgrade or long outage was played. The script and the second checker are not in the repository.

## The small run

It had seven validators, 30,000 accounts, 300 background messages and 20 marked transactions a second, and seed 1. The programs were from about `f54f5f5e`: their exact commit was not recorded.
It ran on five cores of a shared machine, whose load average rose from 28 to 134 on 32 cores.

| | result |
| --- | --- |
| record | 102,225 messages, of which 9,632 were marked, 51,579 answers, 13,612 headers and 33 faults. |
| payments and answers | None was lost, repeated, reordered or wrong, and all 96 balances were exact. 1,342 requests got 503, and 1,154 no reply. |
| commands | All 30 proofs verified (23 delivered, five on the source's word, two only as sent), and no altered one did. `health` exited with 1 in step 5, and named the silent validators. |
| final to applied | p50 0.83 s, p99 11.45 s, at most 50.38 s. While promised, the p99 was 6.27 s. |
| **P4 failed** | The p99 was 44.4 s after step 9, over 205 messages. |
| **P18 failed** | The wait ran out after steps 5, 8 and 9. Each time the gateway's `health` took over the 2 s that the play allows it, and twice sealers were not ready. Every payment arrived in the end, unaided. |
| **P46 failed** | 27 of 30 streams fell over 10 s behind, one of them by 47 s. |
| a false alarm | `check.py` reported P64 for two pieces of evidence. They name a true liar, by its key, as is documented for a validator that joined later. The checker knows liars only by name. |

**The cause of the delays is not known.** They began with steps 4 and 5, as the machine's load rose, and `health` was quick again once the load had ended. After step 9, two sealers took 22 and 26 s to catch up with anvil, and they often logged that it gave too few events.
Neither starved cores nor a slow anvil has been ruled out. Sealers also dropped accepted certificates unchecked, as in [finding 6](every-kind.md#findings) of an earlier check.

## Verdicts

These are of [the list](../../testing/promises.md), from the small run and the [known issues](../../README.md#known-issues) of `e5a9e18d`, which were not replayed. "Held" means only that neither breaks the promise.
The three waits that ran out count against every promise of an unaided return.
Of 342 promises, 71 held, 125 are broken and 146 were not exercised. Each is listed once, under its first cause.

| verdict | why | promises |
| --- | --- | --- |
| broken | In this check. | P4, P7, P10 to P12, P18, P46, P86, P89, P142, P143, P180, P200, P247 |
| broken | Known issues: a restore can lose money, pay twice or fork. | P2, P3, P13, P14, P23, P26 to P28, P33, P37, P56, P70, P72, P73, P81, P109, P176, P177, P201, P210, P213 to P215, P267, P293, P295 to P297, P299, P302, P305, P319, P323 to P326 |
| broken | Known issues: a copy is missing, or falsely called good. | P82, P101, P103, P108, P111, P253, P265, P288, P289, P294 |
| broken | Known issues: wrong answers. | P9, P20, P29, P35, P40, P44, P50, P52, P75, P78, P127, P186, P207, P221, P226, P235, P241, P315, P331, P332 |
| broken | Known issues: leaks, and guilt that goes unnamed. | P5, P36, P65, P66, P68, P152, P164, P188, P190, P192, P227, P318, P321, P322 |
| broken | Known issues: something stops. | P21, P79, P90, P91, P94, P98, P153, P165, P166, P194, P195, P244, P248, P282, P300, P309, P327, P329 |
| broken | Known issues: late delivery. | P8, P57, P59, P60, P63, P124, P134, P216, P328, P340 |
| broken | Known issues: growth, and the rest. | P96, P128, P218 |
| held | The record has cases, and none breaks it. | P1, P22, P24, P25, P32, P38, P39, P41, P43, P47 to P49, P55, P62, P64, P74, P76, P77, P83, P139, P145, P228, P229, P231, P233, P246, P254, P257 |
| held | The same, but the record covers only part of the line. | P15, P17, P30, P42, P45, P51, P88, P93, P106, P119, P148, P175, P178, P179, P181, P183, P185, P189, P198, P199, P202, P206, P209, P211, P212, P224, P225, P230, P232, P234, P236 to P239, P251, P255, P256, P258 to P260, P271, P304, P308 |
| not exercised | The record has no case, or no check judges it. | P6, P16, P19, P31, P34, P53, P54, P58, P61, P67, P69, P71, P80, P84, P85, P87, P92, P95, P97, P99, P100, P102, P104, P105, P107, P110, P112 to P118, P120 to P123, P125, P126, P129 to P133, P135 to P138, P140, P141, P144, P146, P147, P149 to P151, P154 to P163, P167 to P174, P182, P184, P187, P191, P193, P196, P197, P203 to P205, P208, P217, P219, P220, P222, P223, P240, P242, P243, P245, P249, P250, P252, P261 to P264, P266, P268 to P270, P272 to P281, P283 to P287, P290 to P292, P298, P301, P303, P306, P307, P310 to P314, P316, P317, P320, P330, P333 to P339, P341, P342 |
