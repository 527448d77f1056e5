> **Partly superseded** by [congestion-window.md](../decisions/congestion-window.md).

# Narrow links and power loss, with rotating leaders

## The problem

[Rotating leaders](../decisions/rotating-leaders.md) changed when a replica may vote after a restart, and [the changes for narrow links](../decisions/narrow-links.md) had only run on one machine.
The goal is that a ledger on links below its load carries half of what they allow, refuses the rest, and is back within 5 s of a heal.
**It held with one client and failed with eight.** No run lost or falsified a receipt.

We ran a release build of `a6f7ef4` on 12 separate machines. Each replica of two ledgers had one of 4 cores, seven validators shared two of 2 cores, one relayer had 4 cores, and the load had 8.
They were virtual AMD EPYC machines, whose speeds can differ by a factor of two, joined by tunnels with a round trip of about 2 ms. Packets had 1,500 bytes. We set TCP to Linux's default, Cubic, since the machines came with BBR, and tuned nothing.
The load was 20,000 messages a second among 200,000 accounts, with a listed key and budgets eight times the default. Each run had a new network and an audit with `--whole`.
These are all the eleven runs, and none was repeated. [The loads and scripts](../../experiments/separate-machines) are kept.

## Power loss

One run of 270 s had 22 losses, which restarted a machine 66 times. A file written without syncing had lost its end in 58 of those.
The audit of 5.4 million messages was clean, every transaction got its receipt, and no node logged a warning. With no fault, a second's p99 was 0.09 to 0.21 s.

| what lost power | for | worst second |
| --- | --- | --- |
| one replica, four times | 3 s | 0.29 s |
| two validators of seven | 3 s | 0.12 s |
| each whole ledger in turn | 4 s | 5.9 s, 6.1 s |
| all validators; the relayer | 4 s | 4.7 s; 4.4 s |
| two replicas of one ledger, a second apart | 4 and 3 s | 5.4 s |
| everything but the load, within 2.3 s | 5 to 7 s | 9.5 s |
| a whole ledger three times, with 2 and 3.5 s of power between | 2 s each | 5.3 s |
| one replica, and 3 s later the rest of its ledger | 5 and 2 s | 5.0 s |
| with disks of 1,000 operations a second and 2 to 8 ms more from each replica: each whole ledger | 2 s | 4.6 s, 5.3 s |
| likewise one replica; five validators | 2 s | 0.27 s; 2.9 s |
| likewise everything but the load | 5 to 7 s | 9.4 s |

## Narrow links

All the load went to ledger 0, and was dropped on "try later". From second 10 to second 70, either each of that ledger's four machines was capped each way, or every link had a round trip of 30 ms and lost packets each way.
At second 40 one of its replicas lost power for 3 s. All the audits were clean.

"Allows" takes 7.2 Mbit/s for each 1,000 transactions a second under a cap, which is what a leader sends. With loss it takes 2.4 Mbit/s on one connection, and a plain connection beside the one-client runs carried 15.9 and 4.0 Mbit/s.
Goodput counts the receipts that clients got from second 11 to second 70. "Back" is the time from the heal until every second has 85% of the load and a p99 under 0.5 s.

| clients | links | allows | goodput | final on the source | seconds with no receipt | worst second | back within | `health` said "cannot keep up" |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 100 Mbit/s | 13,900 | 12,021 (87%) | 12,021 | 0 | 1.1 s | 1 s | **0 of 28** |
| 1 | 60 Mbit/s | 8,300 | 7,037 (84%) | 7,037 | 1 | 1.6 s | 1 s | **0 of 28** |
| 1 | 15 Mbit/s | 2,080 | 1,391 (67%) | 1,413 | 6 | 4.3 s | 1 s | 13 of 27 |
| 1 | 0.1% loss | 6,600 | 4,778 (72%) | 4,790 | 0 | 2.7 s | 1 s | **0 of 25** |
| 1 | 1% loss | 1,670 | 1,206 (72%) | 1,284 | 11 | 7.5 s | 1 s | **2 of 23** |
| 8 | 100 Mbit/s | 13,900 | 8,747 (63%) | 9,107 | 0 | 3.7 s | 1 s | 23 of 28 |
| 8 | 60 Mbit/s | 8,300 | **2,619 (31%)** | 4,528 | 8 | 8.1 s | 1 s | 25 of 27 |
| 8 | 15 Mbit/s | 2,080 | **96 (5%)** | 171 | 43 | 61 s | 2 s | 18 of 24 |
| 8 | 1% loss | 1,670 | **345 (21%)** | 1,573 | 31 | 39 s | 2 s | 19 of 22 |

With one client, the power loss cost a worst second of 0.9 to 3.7 s, and the replica was ready 2 to 10 s after it started.
A capped link was idle about half of the time, since only one leader sends at once. A replica receives 4.1 Mbit/s for each 1,000 transactions a second, and against that stricter bound the three caps gave 49%, 48% and 38%.
With 1% loss the relayer fell behind in the last 25 s, by up to 7,500 messages, so a longer run may be worse.

### Eight clients

One client hides the problem, because it refuses the surplus itself: in three of its five runs, no transaction was given up on the replicas' word. So we divided the same load among eight clients on the load's machine, and three of four runs missed the goal.
The counts below are measured. The causes are read from the code, and no change has tested them.

- **Refused transactions fill the link.** At 15 Mbit/s the replicas received 14.9 Mbit/s, and refused about 5,900 transactions a second, which is 14 Mbit/s. The ledger made a block every 2.5 to 3 s, and its timeout reached 8 s.
  Each client may always have about 1,000 transactions in flight, and a refusal frees that credit at once (`Dispatch::on_decline`). So clients send as fast as they are refused, and proposals and votes compete with that.
- **Blocks carry what clients have given up.** A client gives up when f + 1 replicas say "try later", but another replica may have taken the transaction. At 60 Mbit/s, 126,230 such transactions became final, and with 1% loss 123,676.
  That is allowed, and the audit accepts it. But at 60 Mbit/s the last 20 s made 3,600 transactions a second final, and clients got 4 receipts a second.
- **Each client costs the replicas bandwidth.** Before the cap, the two replicas that we looked at sent 37 to 77 Mbit/s with one client, and 88 to 153 with eight.

A refusal could keep its credit for a while, or a replica with a full mempool could stop reading submissions. We tried neither.

### Both directions, with nothing dropped

The last kind of run had one client that never gives up, with 6,600 messages a second from ledger 0 and 13,400 into it. Ledger 0 was capped at 15 Mbit/s, and all four of its replicas lost power for 3 s at second 40.
There was no receipt for the first 7 s. Over the minute there were 3,006 a second, of which only about 480 were of ledger 0's own senders. By the guide's figures that mix needs 85% of the cap.
The rate passed the load's in the first second after the heal, and **the backlog of a million messages took 10 s to clear**. The audit was clean, and `health` said "cannot keep up" in 18 of 24 calls.

## The signals

`ledger_leader`, `ledger_failed_views_total`, `view_timeout_ms` and `block_limit_bytes` moved as expected, and `health` named the leader, the failed views, the skipped replica and the replicas without power.
`ledger_overloaded`, `/readyz` and "cannot keep up" fired only in the narrow minute or soon after it. `health` was clear within 6 s of each heal, though one replica's `/readyz` failed again for 3 s as late as 15 s after.

**They miss a ledger whose clients hold the surplus back.** With one client at 100 and 60 Mbit/s, 40% and 65% of the load was refused, and no replica ever said so. With 0.1% loss it was 76%, and one replica said so for 3 s.
The rule needs a block that fills a shrunken limit, or 3 s without a block. At those two caps the limit never shrank, though blocks fell from over 40 a second to 6 and 4, and the timeout rose to 0.6 and 1.1 s.
At 15 Mbit/s the signals came and went, and `health` reported no trouble for the last 20 s, while 93% was refused.
