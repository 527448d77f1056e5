# Lookups on threads of their own

**A gateway's lookups no longer share a run queue with its payments and streams. Both HTTP scenarios are quicker, and both still miss their limits.**

## The problem

In `http-storm.toml` up to 2,048 polls are in flight at each gateway, and all ran on one runtime. A payment takes several steps there: its request, the session, the connection to a replica, the block, and its answer. So does an event of a stream. Each step waited behind every poll that was ready.

A profile of a gateway had no peak. In `over-http.toml` a batch's signatures took 9%, verifying blocks 9%, the connections to the replicas 14%, building receipts 12% and their JSON 8%. Over a quarter of all samples were allocations and copies.

## The changes

1. **Lookups have a runtime of their own**, with half as many threads. The tasks that they spawn still run on the main one. Those are the connections to the nodes and the feed, for which everybody waits.
2. **The four layers of middleware are one.** Each cloned and boxed all those inside it, for every request.
3. **Receipts and a batch's answer get buffers of their size**, which had grown from nothing.

Refusing polls by the queue's delay was not built. A refused poll frees its connection for the next, so a crowd that asks without pause would only ask more often.

## Measurements

`056443bd` and `bb3d3fce`, which has all three, alternated three times on an idle AMD EPYC of 32 cores. The builds were optimized without LTO, and the seed was 7. Every audit was clean.
The scenarios were shortened, so their figures compare only with each other. `over-http.toml` had 18 steady seconds, with the partition from second 11 to 19. `http-storm.toml` had phases of 5, 8, 6, 6 and 8 s, with the abuse from second 7.
In the first run of the old commit the virtual cores waited 57 s for the host, and in the others 2 to 6 s.

| | before | after |
| --- | --- | --- |
| `over-http.toml`: p99, ms | 3,183, 1,922, 1,734 | 1,136, 1,057, 840 |
| p50, ms | 1,042, 387, 342 | 349, 341, 337 |
| the gateways' cores | 3.83, 3.91, 3.93 | 3.85, 3.84, 3.80 |
| `http-storm.toml`: p99, ms | 12,411, 10,183, 10,486 | 8,708, 7,381, 8,069 |
| p50, ms | 598, 494, 480 | 259, 275, 291 |
| p50 from applied to receipt, ms | 110, 98, 92 | 47, 51, 51 |
| worst p99 before the storm, ms | 1,765, 1,420, 1,389 | 514, 584, 606 |
| applied, a second | 21,168, 20,962, 20,480 | 22,205, 23,200, 22,525 |
| polls answered, of 2.88 million | 581,000, 585,000, 589,000 | 599,000, 605,000, 610,000 |
| the gateways' cores | 5.23, 5.64, 5.64 | 5.31, 5.29, 5.35 |

**The first change gives most of that.** `baac258d` has it alone, and alternated with `056443bd` in the same storm:

| | before | the first change alone |
| --- | --- | --- |
| p99, ms | 11,518, 10,428, 9,994 | 9,241, 8,962, 8,303 |
| p50, ms | 661, 471, 438 | 285, 270, 258 |
| worst p99 before the storm, ms | 1,691, 1,299, 1,498 | 615, 660, 584 |
| polls answered | 555,000, 572,000, 609,000 | 606,000, 648,000, 601,000 |
| the gateways' cores | 5.31, 5.72, 5.77 | 5.46, 5.65, 5.58 |

So the other two save about 5% of the gateways' cores and 0.9 s of the p99, by the medians of two separate series. They were not measured apart, and the first was not played alone in `over-http.toml`.

## What failed

- Runs at full size beside compilers got six cores, and took 42 and 129 s at the p99. The storm did not drain in two minutes, so its audit failed for transactions without an answer. They gave only the profile.
- Two pairs of a small storm on four shared cores showed nothing about the first change: p99 3.6 and 5.6 s before, and 9.6 and 3.4 s after. The order followed the machine's other load.

## What is left

- **The machine is now the limit, and most of it is not the gateway.** In `over-http.toml` the replicas take 15 cores, the gateways 3.8 and the validators 3.2. From final to applied, which no gateway touches, has a p99 of 399 to 455 ms, above the whole limit of 250.
- The storm offers 60,000 a second to a network that then applies at most about 30,000. The load queues the rest, so the p99 of the calm phase is the time to drain that backlog. A shorter settling phase makes it worse.
- A payment costs the gateways about 190 µs with its receipt and a tenth of a poll, against an aim of 55. Each gateway follows each ledger twice.
- Four polls in five are unanswered in the storm. The load counts one so if all its 4,096 connections are in use, and it was not traced how many that was.
- Statuses from memory and refusal before parsing are not built. Why streams fell 11 s behind after a restart of everything is not known.
