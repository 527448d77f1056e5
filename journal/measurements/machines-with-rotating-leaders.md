> **Superseded** by [separate-machines.md](separate-machines.md).

# Separate machines, with rotating leaders

This is the record of an earlier version, with rotating leaders and BLS votes. [machines.md](../../docs/reference/machines.md) has the current figures.
The backlog, cut-off regions, bad disks and wrong clocks below have not been played on separate machines since.

What Tidewater did with each ledger's replicas on different machines, run with `init`, `up --host`, `load` and `audit` as
[the runbooks](../../docs/README.md#operating) describes. Every run of the three newest commits named below is here, but for two short trials that are in the journal. Of older ones we keep the failures, the worse figures
and what was not run again; [the journal](../decisions/distance.md) has more trials of ledgers that span regions. All had a clean audit, but for those that are marked.

**How to read the figures.** Each is one run, and names its commit. `34748fb` is the final code. `0955a09` differs from it in one rule: a replica that had fallen behind still answered relayers' claims.
`63835f1` is a little older, and was built without link-time optimisation. Times are from send to receipt, on the load's own clock, over every message.
"Worst second" is the highest p99 among the messages sent in any one second. Final to applied compares two machines' clocks, and comes with the audit's bound on
their error. Unless a row says otherwise there were six ledgers, 40 validators, three relayers, 2 million accounts, and 20,000 messages a second of the scenarios' default traffic.
From `397c9aa` to `115b08b`, each host made its own keys and handed in only the public parts, but for the one that was to be destroyed. Later `init` made them all.

The machines were virtual (AMD EPYC, 4 GiB a core, ext4), and differed in speed by up to a factor of two, and were not the same ones from commit to commit: **a difference between two commits is as likely the machines'**. A sync took under a millisecond.
Their links were tunnels with 60,000-byte packets, under TCP with BBR, and the tunnels used the machines' own cores. A network with ordinary packets will lose and resend differently.

| set | machines |
| --- | --- |
| A | 24 of 4 cores, one for each replica; three of 8 cores with 14, 13 and 13 validators; three of 4 cores for relayers; one of 8 for the load |
| B | 24 of 8 cores for nodes, and up to five of 8 for the load |

Such machines also played the simulation's seeds 0 to 12,799, at `34748fb` and at `0955a09`. All passed.

## Without distance

Set A, for 12 to 30 s each.

| | code | p50 | p99 | max | final to applied p99 |
| --- | --- | --- | --- | --- | --- |
| no fault | `34748fb` | 76 ms | **119 ms** | 160 ms | 32 ± 2 ms |
| | `0955a09` | 89 ms | 161 ms | 296 ms | 57 ± 4 ms |
| | `397c9aa` | 112 ms | 178 ms | 230 ms | 111 ± 7 ms |
| 13 validators lie in eight ways, and five of six relayers in five | `34748fb` | 79 ms | **124 ms** | 193 ms | 43 ± 2 ms |
| | `0955a09` | 92 ms | 164 ms | 261 ms | 65 ± 5 ms |
| eight machines' clocks are 5 minutes fast or slow from the start | `115b08b` | 88 ms | 152 ms | 228 ms | 58 ± 5 ms |

Evidence named five validators, as many as forged, signed early or signed twice, and froze nothing. The one rule between the two newest commits should have no part in these runs, so
their difference shows how much the machines differ.

## Power loss

Set A, one run of 140 s and 2.8 million messages at each commit. A loss killed every process and dropped what had not been synced: a file that each machine
appended to without syncing had lost its end on all 30, every time. **Every receipt was still true**, and no message was lost or applied twice.

| what lost power | for | worst second at `34748fb` | at `0955a09` | at `4e132f5` |
| --- | --- | --- | --- | --- |
| one replica | 4 s | 0.25 s | 0.35 s | 0.4 s |
| all four of the only destination | 4 s | 6.0 s | 6.0 s | 6.7 s |
| all four of the only source | 4 s | 6.5 s | 6.8 s | 7.5 s |
| a machine with 13 validators | 4 s | 0.14 s | 0.14 s | 0.14 s |
| all 40 validators | 4 s | 4.7 s | 4.8 s | 5.2 s |
| everything but the load, frozen together and then cut | 9 s; 7 at `4e132f5` | 11.5 s | 11.7 s | 10.9 s |
| the same while running, a third at a time within 2 s | 8 s; 7 at `4e132f5` | 10.6 s | 11.3 s | 11.7 s |

Latency was back to normal within 6 s of each restart.

## Three regions

Set A, with round trips of 80, 160 and 220 ms, up to 5 ms of jitter and 0.1% loss each way. The load was in the west, 220 ms from the east.
The middle region's 13 validators were down, so every certificate needed both ends. Each run measured 30 or 40 s, after 8 s of warming up. The goal is a p99 within 1 s.

| each ledger's replicas | code | p50 | p99 | max | final to applied p99 | sent again |
| --- | --- | --- | --- | --- | --- | --- |
| in one region, as in `three-continents.toml` | `0955a09` | 360 ms | **590 ms** | 876 ms | 343 ± 226 ms | none |
| | `63835f1` | 354 ms | 572 ms | 892 ms | 324 ± 226 ms | none |
| | `017c0ee`, the middle of three | 330 ms | 554 ms | 818 ms | 318 ± 225 ms | none |
| spread over all three, the fourth in each region in turn | `0955a09` | 828 ms | **1,346 ms: misses the goal** | 2,019 ms | 874 ± 226 ms | 6 of 960,000 |
| | `63835f1` | 831 ms | 1,213 ms | 1,647 ms | 792 ± 226 ms | 0.1% |
| | `0e3bb4f` | 987 ms | 1,439 ms | 2,329 ms | | 20% |
| the same, with larger receive buffers | `0955a09` | 825 ms | 1,262 ms | 1,906 ms | 840 ± 226 ms | none |
| spread over all three, the fourth never in the east | `115b08b` | 692 ms | 1,111 ms | 2,015 ms | 781 ± 224 ms | 0.8% |

`017c0ee` cut checkpoints every 64 ms, in place of 76. The clocks' error is as wide as the longest round trip, since nobody can tell how that divides between its two ways.

A spread ledger pays the distance in each of four rounds, on the source and again on the destination. The worst lane makes ten crossings, which alone take
810 to 980 ms, and waits twice for a leader's turn: [the journal](../decisions/distance.md) counts them.

**New connections are slow until the kernel has grown their receive buffers.** With Linux's 128 KiB to begin with, a spread ledger's first second under load had a p99 of 3.1 to 4.9 s.
With [4 MiB](../../docs/operating/deploy.md) it had 1.1 to 1.2 s, like any other. A restart shows the same. Here one replica of each spread ledger was killed for 10 s:

| receive buffers | code | p99 of the run | worst second | back to normal after the restart | sent again |
| --- | --- | --- | --- | --- | --- |
| 4 MiB | `0955a09` | 1,644 ms | 2.2 s | 1 s | 0.3% |
| 4 MiB | `63835f1` | 1,708 ms | 2.7 s | 1 s | 0.5% |
| 128 KiB | `63835f1` | 2,101 ms | 2.9 s | 16 s | 0.7% |
| 128 KiB | `115b08b`, on the same machines | 1,879 ms | 2.6 s | 17 s | 0.6% |

**In two more runs, of `115b08b` and `63835f1`, the ledgers stalled**, and there is no audit. Our script had emptied and started most replicas while others of the run before still ran with the same keys, which is far more
than a ledger tolerates. The first run's logs show them taking up the old chain. The second's are lost, but its starts overlapped likewise. No run stalled so once the script waited for every machine to stop.

## Regions cut off, and bad disks

The same three regions, with each ledger in one of them and all validators up, where a second's p99 is about 570 ms. One run of about three minutes at each commit.

| fault | worst second at `0955a09` | what happened | at `115b08b` |
| --- | --- | --- | --- |
| The east is cut off for 15 s | 18.7 s | Normal 6 s after the heal | 19.1 s |
| All that the east sends is lost for 10 s | 13.4 s | Normal after 10 s | 13.4 s |
| All that the other regions send to the west's nodes is lost for 10 s | 12.5 s | Normal after 3 s | 11.8 s |
| A replica's disk does 20 operations and 2 MiB a second, for 15 s | 0.65 s | | 0.67 s |
| Meanwhile, the disks of another ledger's replica and of 13 validators are full for 14 s | 0.65 s | The validators went on. The replica stopped four times, naming the file and the cause, and voted again 7 s after there was room | 0.67 s |
| A replica's machine is destroyed, and an empty one has its keys 46 s later | **1.6 s** | Four seconds were slow when it vanished, though its ledger did not pause; we do not know why. The new one voted **13 s** after its start | 0.66 s, and 2 s to vote |
| Another replica of that ledger is frozen for 6 s | **6.9 s** | The new one was not voting yet, so two of four were out, and the ledger stood still until the thaw | no stall: the new one was voting |

The new replica executed all 4,850 blocks, and fetched no snapshot. From the code, which is as it was at `115b08b`: if only one peer has answered when it first looks, no snapshot is vouched for yet,
and it does not look again while that peer has blocks. We did not confirm that this is what happened.

At `397c9aa` the step that should have started the empty machine's replica failed before it ran. **That run's audit failed**, for that alone: the replica did not answer.

## Wrong clocks, and a rolling restart

Set A, without distance, one run of 80 s.

| in this order | worst second at `115b08b` | at `4e132f5` |
| --- | --- | --- |
| Clocks are set 5 minutes on or back under a whole ledger, two other replicas, 13 validators and a relayer | 0.18 s | 0.18 s |
| Every node is killed and started again, on those clocks: a replica of each ledger, or a machine of validators and a relayer, at a time | 1.04 s | 1.03 s |
| The clocks are put right, and the ledger that was fast is restarted a replica at a time | 0.76 s | 0.69 s |

That ledger's time then stands still until the clocks catch up. The audit gave the clocks' error as 300 s, as it should.
At `0e3bb4f` the last step **halted the ledger**, and that run has no audit; `fe259c2` cured it, with a worst second of 1.05 s. Across regions at `0e3bb4f`,
wrong clocks gave 0.57 s and a rolling restart 1.7 s.

## A backlog of 12 million

Set B. Five sources queued 12.0 to 12.3 million messages in 40 s, in batches of 1,000, for a destination that had never run. Each of its replicas and each of eight relayers had a machine
to itself, and three of the relayers replayed, skipped or nibbled. The drain is from the start of the destination's processes until a replica has applied the last message.
The other lanes carried 20,000 a second meanwhile, at a p99 of 130 to 131 ms at `34748fb`, and at most 193 ms before. The goal is 10 s.

| code | | three replicas | the fourth |
| --- | --- | --- | --- |
| `34748fb` | two runs | 9.0 and 9.0 s | **9.1 and 9.0 s** |
| `34748fb` | the first replica's disk held to 60 MiB a second | 8.7 s | 64 s |
| `0955a09` | three runs | 10.9, 7.2 and **28.5 s** | **44**, 7.3 and **28.6 s** |
| `115b08b` | on those machines | 10.0 s | 10.1 s |
| `0955a09` | three runs on other machines | 6.8, 5.9 and 6.4 s | **39**, 5.9 and 6.4 s |
| `0955a09` | there, with the slow disk | **37 s** | 38 s |
| `115b08b` | there, with the slow disk | **36 s** | 36 s |
| `115b08b` | on yet others | | 7.8 s |
| `0e3bb4f` | set A, honest relayers, until the last receipt | 24.5 s | |

Until `34748fb`, one slow replica could hold the whole drain to its own pace, as relayers went on claiming chunks from it. Now it sends them on to another.

**A replica that falls far behind still catches up slowly.** In three of the six runs of `0955a09` one fell behind by itself, and then applied about 400,000 messages a second, where its peers did up to 2 million.
In the one that we measured, the host had taken CPU from its machine for the first seconds. After that the machine was nine tenths idle, and its disk nearly so. We have not found what it waits for, and `34748fb` does not change it.

## Growth

Set B, at `115b08b`. Replicas, validators and relayers were dealt evenly over the machines. Five loads offered steps of 10 or 12 s, each message signed by its own sender,
and one audit held all their records. The figures leave out a step's first 2 s: thousands of messages a second, and the worst second.

| machines | offered: applied, worst second | | | |
| --- | --- | --- | --- | --- |
| 4 | 60: 60, 0.57 s | **100: 104, 0.98 s** | 140: 134, 3.8 s | 180: 167, 5.6 s |
| 12 | 200: 200, 0.24 s | **300: 300, 0.32 s** | 400: 397, 1.2 s | 500: 476, 4.0 s |
| 24 | 200: 200, 0.20 s | 300: 300, 0.29 s | 400: 399, 0.36 s | 500: 494, 0.70 s |
| 24, again | **500: 501, 0.37 s** | 600: 585, 3.2 s | 700: 657, 7.3 s | |
| 24 at `4e132f5`, four loads, steps of 7 s | 200: 199, 0.53 s | 300: 299, 0.67 s | 400: 396, 1.7 s | 500: 470, 3.2 s |

So within a second they carried about 100,000, 300,000 and 500,000 a second. Three times the machines carried three times as much, and six times carried five times.
The steps are coarse, and too short to show that such a rate lasts: at 500,000 the first run was slipping in its last seconds, and at 100,000 the four machines began with a second of 1.4 s.

- **Four machines** run out of CPU: the busiest used 6.9 of its 8 cores at 100,000, and 7.3 beyond.
- **Twelve** are held by the busiest ledger, on machines that it shares, of which the busiest used 6 cores. Its blocks fell from 29 a second to 15, and took 42 ms to execute and store.
- **Twenty-four** are held by the same ledger, at about 20 blocks a second of 29 ms each, on machines that were more than half idle. The queue is before its blocks:
  final to applied kept a p99 of 320 ms throughout the second run. More machines would not help one ledger.

At `4e132f5` the busiest lane waited half a second even at 200,000, which `20423bb` cured. At `74849cb` with `a26a774`, `6ffb357` and `fe259c2`, the same sizes kept within 2% of about 70,000, 200,000 and 300,000 a second,
with worst seconds of 4.5, 1.2 and 2.0 s, and applied at most 128,000, 234,000 and 392,000.

## Twelve ledgers and 100 validators

| [`twelve-ledgers.toml`](../../testing/scenarios/twelve-ledgers.toml), or its traffic | code | p50 | p99 | cores |
| --- | --- | --- | --- | --- |
| 24 machines of set B | `34748fb` | 95 ms | **149 ms** | 41 |
| the same | `0955a09` | 115 ms | 188 ms | 40 |
| the same | `115b08b` | 96 ms | 158 ms | 43 |
| one machine of 32 cores | `c63adb3` | 420 ms | **644 ms** | 30.2 |
| the same, shared with other work | `115b08b` | 1,120 ms | **1,778 ms: misses the goal** | 30.6 |
| the same | `4e132f5` | 1,588 ms | 2,736 ms | 30.6 |

At the two older commits one machine kept the rate, but had too few cores to keep the beat.

| cores | 12 and 100, measured at `115b08b` | 24 and 200, on paper | because |
| --- | --- | --- | --- |
| a validator | 0.19 | 0.4 | it signs each ledger's checkpoints |
| a replica | 0.45 | 0.9 | it serves half of the validators, and checks a certificate from each source |
| a relayer | 0.92 | 3.7 | votes and lanes both grow fourfold |
| all | 43 | 180 | |

Little of that depends on the traffic. What should break first is the validator that collects. It has one thread, the busiest validator already used half of one,
and a collector would get four times the votes. A slower beat or more collectors would be the remedy. Next is the relayer, which has four threads.

## Not run

- At `34748fb`: the regions. Since `115b08b`: growth, wrong clocks and the rolling restart.
- The systemd units: no machine had systemd as its init.
- `outage.toml` as written, with ten minutes of single transactions.
- Lying replicas; liars or the backlog across regions; a region cut off while ledgers span regions; slow disks under a whole ledger.
- A change of committee, and any run longer than three minutes or with pruning.
- 24 ledgers.
