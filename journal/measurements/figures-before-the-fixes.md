# Figures from before the bug fixes

**The figures on this page are of earlier commits, which each section names. All but the last paragraph of [Other scenarios](#other-scenarios) and the later runs of `postgres.toml` are from before the bug fixes that followed `3dea7f5b`.**
[The journal](../measurements/cost-of-the-fixes.md) has what those cost, and the newest measurements.

Every figure is from `tidewater bench` in a release build, with a new seed, every signature checked, every sync made and a clean audit. Times are in milliseconds, from send to receipt unless stated.
[machines.md](../../docs/reference/machines.md) has the runs on separate machines, and [the journal](../measurements/earlier-figures.md) those of earlier versions.

Unless a section names another, two virtual machines of 32 cores were used, with nothing else running. **A** is an AMD EPYC without AVX-512. **C** is a faster one that has it.
When a host takes cores away, every p99 here grows several times.

## PostgreSQL ledgers

A database's sender gets its receipt from its own `tidewater.outcomes`, so *end to end* covers two certificates. *Scheduled to applied* ends at the destination's commit.

**`postgres.toml` has not passed.** These are single runs at 20,000 messages a second on a 32-core Xeon with AVX-512, and every audit was clean.

| run | beside it | applied, a second | scheduled to applied, p50 and p99 | end to end, p50 and p99 | recovery, s | cores |
| --- | --- | --- | --- | --- | --- | --- |
| the whole file, with the load starved of the processor | nothing | 16,578 | 55, 28,983 | 117, 29,049 | 6.4 | 22.1 |
| 10 s without faults, with the load's weight raised | the end of a build | 19,957 | 37, 68 | 65, **113** | | 20.8 |
| the whole file, with the load's weight raised | other tests, at a load average of 124 | 19,986 | | 208, 836 | 9.0 | 20.1 |
| **the whole file at `4fc0583d`**, which raises the weight itself | nothing | 20,013 | 84, 358 | 156, **591** | **11.8** | 23.2 |
| the same with `checkpoint_ms = 14` | nothing | 20,227 | | 287, 1,962 | 8.5 | 23.1 |

[Three later runs](../bugs/bug-known-16.md), with a shorter write-ahead log, recovered in 4.9 to 10.1 s. They carried only 17,600 to 19,400 a second, with a p99 of 12 to 29 s from end to end.

In the table's runs, the whole network took 6.7 GB. A payment costs its databases about 0.65 ms of processor time, at both ends together. [The journal](../decisions/ledger-kinds.md) says where the time goes, and why the load was starved.

## The main job with real addresses

`6fc276db` has the rearranged code, the register, the new message body and refusals on the reverse lane. The main job is unchanged. These are three alternating runs on an otherwise idle 32-core Xeon with AVX-512.
Both commits were slower in the third round, for a reason that we did not find.

| | p50 | **p99** | final to applied p99 | worst lane | maximum | cores | GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `68bfe55` | 46.7, 45.6, 46.1 | **68.8, 67.5, 103.4** | 47.7, 47.6, 59.6 | 48.3, 48.3, 71.5 | 72, 65, 286 | 13.1, 12.7, 12.5 | 5.6 |
| `6fc276db` | 45.6, 46.0, 46.2 | **68.2, 70.3, 90.0** | 49.1, 49.4, 53.5 | 49.7, 50.9, 55.4 | 70, 172, 218 | 13.0, 12.9, 13.0 | 6.2 |

On A, whose host took up to 9% of its cores, three alternating runs gave p99s of 226, 82 and 151 for `68bfe55`, and 218, 106 and 98 for `f4d2784f`. They establish no difference.

`join.toml` passed in its one run on the Xeon, with a p99 of 134 ms where 150 are allowed. On A it missed all three times, with 673, 273 and 324. Every audit was clean.

**Heavier loads are slower than at `68bfe55`, and we have not measured why.** These are single runs on the idle Xeon, with clean audits. The gap was [already there](#at-d1f17335) before the new message body.

| | limit | `68bfe55` | `4fc0583d` |
| --- | --- | --- | --- |
| `headroom.toml`, p99 and cores | 300 | 110, 19.2 | **604**, 23.7 |
| `everything.toml`, p99 and cores | 200 | **257**, 24.1 | **467**, 25.2 |
| `outage-short.toml`, recovery in s | 3 | not played | **3.2** |

## Since `68bfe55`

Leaders, limits and listeners have changed, and **the sections after this one were measured before that**.

On an idle 32-core Xeon with AVX-512, in three alternating runs, the main job is unchanged:

| | p99 | cores |
| --- | --- | --- |
| `68bfe55` | 69.6, 68.4, 68.3 | 13.5, 12.8, 12.7 |
| `fe37cc9` | 69.2, 68.1, 68.1 | 13.0, 12.6, 12.5 |

There, in one run each, `fe37cc9` held `hostile-users.toml` (191), `failures-at-peak.toml` (114) and `captured-ledger.toml` (78).

The next are three alternating runs on A, while its host took cores away: the second column is how long all 32 together waited for it, in a round of about 260 s. They establish no gain. No run held all its expectations, and every audit was clean.

| p99 | waited, s | `main-job` | `failures-at-peak` | `junk-and-censor` | `hostile-users` |
| --- | --- | --- | --- | --- | --- |
| `68bfe55` | 1,571; 1,584; 767 | 474; 642; 267 | 506; 574; 272 | 2,538; 10,371; 5,157 | 2,650; 680; 471 |
| `3e00458` | 1,575; 1,319; 132 | 410; 406; 79 | 627; 640; 167 | 9,806; 6,656; 1,304 | 1,930; 1,333; **4,090** |

**Two things are worse, and their causes are not known.** On A, `hostile-users.toml` had its worst run while the host was quietest, though [it is now easier](../reviews/changed-checks.md).
And a backlog drains at 1.0 million messages a second where it did at 1.4: on a Xeon that also ran tests, `backlog-under-faults.toml` recovered in 7.1 s against 5.6.

`a6f7ef4` was played once on that Xeon, beside builds that gave it a load average of 13 to 180, so a miss there proves little.

| | scenarios |
| --- | --- |
| held | `promise`, `fork`, `far-handover`, `rotation`, `partition`, `laggard`, `junk-and-censor`, `crowd`, `narrow-links` |
| missed a p99 | `main-job` (94), `captured-ledger` (430), `everything` (471), `failures-at-peak` (290), `hostile-users` (2,122) |
| missed otherwise | `outage-short` (recovery in 3.5 s), `backlog-under-faults` (7.2 s), `narrow-exit` (2,633 a second) |

### At `d1f17335`

These are single runs on A, without link-time optimisation, and every audit was clean. The last four rows are of that commit, and the host took about 1% of the cores during them. The others are of the same changes before some renames.
A is too slow for several of these limits at `68bfe55` too, so compare the two columns.

| | limit | `68bfe55` | `d1f17335` |
| --- | --- | --- | --- |
| `spread-ledgers`, p99 | 800 | 735 | **956** |
| `everything`, p99 | 200 | **570** | **907** |
| `headroom`, a second | 99,000 | **91,259** | **77,303** |
| `capacity`, a second | 297,000 | **85,764** | **82,310** |
| `backlog-under-faults` with a shorter last phase, recovery in s | 5 | **6.6** | **8.0, 8.3** |
| `outage-short`, recovery in s | 3 | | **3.5** |
| `economy`, p99 and cores | 130, 7 | | 125, **11.4** |
| `rush`, a second | 80,000 | | **49,953** |
| `one-lane` and `overload`, a second | | | **76,418** and **78,235** |
| `smoke` and `hot-account` | | | held |
| `narrow-exit`, a second | 3,000 | | 4,431 |
| `three-continents`, p99 | 290 | | **422** |
| `steady`, p99 and cores | 45, 13 | | **89**, **17.7** |
| `burst`, final to applied p99 | 400 | | **545** |

Bold figures miss their limit. `narrow-exit` [now passes](../decisions/narrow-links.md#claims-as-small-as-reads). **`spread-ledgers` passed at `68bfe55` and no longer does**, probably because blocks are not pipelined.
`everything` and `headroom` fill this machine's processors and are worse, for a reason that we have not measured. [The journal](../decisions/backlog.md#with-a-new-leader-for-every-block) shows where a drain's time goes.

Beside builds that gave the Xeon a load average of 58 to 257, four more runs had clean audits and missed their limits, which proves little:
`pruning` (p99 11.5 s), `outage` (recovery in 34.5 s), `everything` (p99 1,498) and `economy` (p99 287).

## The main job

20,000 messages a second, while 13 validators and five of six relayers attack. Every run is listed, in the order played.

| | machine | p50 | **p99** | final to applied p99 | cores | GB |
| --- | --- | --- | --- | --- | --- | --- |
| the target | | | 50 | 30 | 14 | |
| `aace26a` | A, with a busy host | 101, 95, 96 | 317, 172, 146 | 186, 90, 75 | 15.9, 15.3, 15.8 | 4.2 |
| `5a96150`, alternating with it | the same | 61, 66, 59 | 89, 196, 85 | 56, 140, 52 | 17.3, 17.8, 16.3 | 4.9 |
| `5a96150` | A | 72, 59, 59 | 184, 87, 86 | 123, 57, 54 | 19.2, 16.7, 16.9 | 5.0 |
| `7ba41b9`, alternating with it | A | 56, 56, 56 | **81, 81, 81** | 53, 53, 53 | 16.5, 16.9, 16.6 | 4.8 |
| `7ba41b9` | C | 43 | **65** | 47 | 12.0 | 5.6 |

On a quiet host, `aace26a` has had 133 to 137. **The target is missed on both machines.** A message waits up to 40 ms for a checkpoint, and the round then takes about 32 ms on A.
A round costs about 300 ms of processor time, so a much shorter interval fills the machine. [round-timeline.md](../measurements/round-timeline.md) says where each millisecond and core goes.

## Cost and throughput

Three alternating runs on A, with a busy host. **Throughput there has not improved, and on one lane it has fallen.** The processors are the limit: the load and four replicas each pay for every signature.

| | target | `aace26a` | `5a96150` |
| --- | --- | --- | --- |
| `economy.toml`, p99 | 130 | 128, 8,905, 132 | 129, 129, 128 |
| its cores | 7 | 13.9, 17.6, 14.9 | 10.3, 10.0, 9.9 |
| `headroom.toml`, p99 in seconds | 0.3 | 11.3, 24.7, 9.9 | 9.6, 11.6, 6.8 |
| `capacity.toml`, thousands a second | 1.65 times | 111, 106, 88 | 99, 83, 105 |
| `one-lane.toml`, thousands a second | 300 | 111, 94, 95 | 93, 75, 95 |
| cores with no traffic | | 1.1, 1.4, 1.1 | 1.7, 1.8, 1.6 |

Proofs take about 100 bytes a message in the main job, against 15 at `aace26a`.

## Other scenarios

One run each on C, at `7ba41b9`.

| | target | p50 | p99 | a second | cores | GB | its expectations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `economy.toml` | p99 130 in 7 cores | 66 | 107 | 19,988 | 6.5 | 4.2 | held |
| `headroom.toml` | p99 300 | 53 | 78 | 100,080 | 16.5 | 5.8 | held |
| `capacity.toml` | 300,000 a second | 2,033 | 11,829 | 226,623 | 23.4 | 12.9 | **missed** |
| `one-lane.toml` | 300,000 a second | 1,407 | 4,964 | 259,759 | 19.1 | 5.7 | **missed** |
| `hostile-users.toml` | p99 300 | 62 | 138 | 20,010 | 19.8 | 15.7 | held |
| `bulk-files.toml` | 175,000 a second | 60 | 122 | 192,250 | 11.4 | 5.9 | held |
| `many-calls.toml` | p99 400 | 43 | 64 | 19,999 | 10.7 | 3.7 | held |
| `junk-and-censor.toml` | p99 400 | 133 | 207 | 34,787 | 13.8 | 3.7 | held |
| `rush.toml` | p99 500, answers in 400 | 245 | 450 | 89,508 | 16.3 | 9.6 | held; answers took 288 |
| `everything.toml` | p99 200 | 68 | 146 | 20,016 | 23.2 | 10.7 | held |
| `failures-at-peak.toml` | p99 150 | 44 | 113 | 19,994 | 12.9 | 8.2 | held |
| `slow-nodes.toml` | p99 150 | 43 | 65 | 20,005 | 10.3 | 4.9 | held |
| `three-continents.toml` | p99 290 | 200 | 292 | 20,007 | 14.7 | 4.8 | **missed** |
| `spread-ledgers.toml` | p99 800 | 535 | 847 | 20,004 | 15.9 | 5.0 | **missed** |
| `backlog-under-faults.toml` | recovery in 5 s | 49 | 91 | 263,353 | 9.9 | 5.4 | held; recovery took 3.5 s |

On A, in three runs, `hostile-users.toml` **missed** with 413, 385 and 370 ms, and `junk-and-censor.toml` **missed** with 513, 1,637 and 474. The network took 22 to 23 cores in each, beside the load and the hostile users.
`pruning.toml` and `hour.toml` were not played at that commit.

At `198b5b4b`, `outage.toml` [missed its limits](../measurements/cost-of-the-fixes.md#the-long-outage) on a 32-core EPYC, with a recovery of 36 to 40 s.
