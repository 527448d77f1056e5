> **Superseded** by [rotating-leaders.md](rotating-leaders.md).

# Finding a slow leader quickly

## The problem

`slow-nodes.toml` slows the leader of every ledger three times in 50 s, and allows 1% of the messages to take over 150 ms. So each fault may hurt about 160 ms of traffic.
In its first play, on a busy machine, leaders behind slow links were deposed after 0.37 to 0.45 s, those with slow disks after 0.24 to 0.41 s, and those with a fifth of a processor after 0.3 and 0.6 s.

The rule was eight late header signatures in a row. It had three faults:

- It counted blocks, and a slow leader makes few.
- A leader that is stopped for 80 ms in every 100 proposes and signs a block within its 20 ms, so its signature is on time.
- The other rule allowed every block to be 100 ms late, however often.

## The options

| option | |
| --- | --- |
| A shorter fixed timeout | One hiccup of a whole ledger deposes its leader, and a leader may still be just inside the limit for ever. |
| Require a rate of sealed checkpoints | A ledger that is slow as a whole misses any rate in the end, and would change its leader every few seconds. |
| Pings | They do not see a slow disk. |
| **A leaky bucket of lateness for each replica** | Chosen, and the only one built (`pacemaker/lateness.rs`). |

A replica is late while it owes a signature that a quorum gave over 20 ms ago. The leader is also late while its next block is over 20 ms past due and none of its blocks is in progress at the follower.
The bucket holds 20 ms, fills in real time, and drains sixteen times more slowly. So a leader may be late for about 6% of the time.

For a block to have a due time, a block with items is now followed on the next tick, by an empty one if need be. That empty block used to come a tick and 30 ms later.

Three things keep a ledger that is slow as a whole from blaming its leader. A block in progress excuses the next. The 20 ms grow to the time that blocks have lately taken at the follower,
and by half a round trip. And they double whenever they end a term, as before.

## Three more causes

**An equivocating leader made a block every 100 ms**, which is how long a replica waits before it asks for a block that it lacks. In `everything.toml` that cost one second a p99 of 808 ms.
A replica that sees a quorum vote for another block than it was shown now asks all its peers at once, and complains. It does not pass the proof on: a leader that deceives only one replica does little harm.

**A censor's transactions were 70 ms slower**, because the follower forwarded them after a tick and 25 ms, at any point of the interval. It now looks 22 ms after each tick, so they make the next one.

**A replica with syncs of 80 ms fell behind without limit**, by 10 s in a fault of 10 s, and missed `catch_up_s`. Each block had a thread and a sync of its own, and the committer queued behind them all.
Blocks that arrive during one sync now share the next (`order/writer.rs`). On two ledgers, its lag in a fault of 5 s fell from 4.8 s to 0.39 s.

## What was measured

Two ledgers at 4,000 messages a second, single runs on a shared machine. The figures are the worst second's p99 from send to receipt, in ms, where other seconds had 60 to 110.

| the leader | before | after | deposed after |
| --- | --- | --- | --- |
| has links of 60 to 100 ms | 413, with 130 to 400 of noise | 106 | 70 ms |
| has syncs of 80 ms | 386, likewise | 113 | 50 to 70 ms |
| has a fifth of a processor | 496 | 111 | 70 ms |
| equivocates, in three terms | 241 to 343 | 108 to 170 | 70 to 110 ms |
| the same in three more, while the other ledger's leader censors | 338 to 603 | 195 to 234 | 110 to 320 ms |

These are single runs at full size, with a build without link-time optimisation, on 32 cores that builds and tests shared. Every audit was clean. All but the last two were built just after `e48ad19`.

| scenario | send to receipt p99 | target | worst second | what the slowest messages met |
| --- | --- | --- | --- | --- |
| `slow-nodes.toml` | **170** | 150 | **471** | Each ledger changed its leader exactly three times, 40 to 90 ms after each fault, and almost no message of those seconds took 150 ms. Of the 1.2% that did, 0.8 met a stall of all ledgers at once, while no fault was in force |
| `failures-at-peak.toml` | 135 | 150 | 194 | Six replicas catching up at once, at seconds 20 and 65 |
| `everything.toml` | **264** | 200 | 324 | A full machine: the attackers take 8 cores. Seconds with a tenth of the machine idle had 135 to 230, and those with 3% had 250 to 320 |
| `rotation.toml`, shortened to 20 s | 142 | | 289 | One second, soon after the rotation began |
| `partition.toml` | 104 | | 152 | Recovery took 0.75 s |

Two earlier runs of `slow-nodes.toml` with the new rule had 548 ms and 15 s, and one of `failures-at-peak.toml` 755 ms. The host withheld up to 16% of the processors in the first, and about 45% just after the second.
In the third the machine was nearly full. So these targets hold only with processors to spare.

## A wrong guess

Half of the ledgers changed their leader just after genesis, and we blamed the new rule. The cause was older: a leader that started a few milliseconds before its peers lost its first proposal.
Votes now wait for the engine to start. It mattered, because the scenario's first fault then missed the leader, and the figures looked better than they were.

## What is left

Claiming signatures for far heights no longer saves a leader whose blocks are late. It still hides slow links from the rule on signatures, and so would an early false signature, since that rule verifies none.
We left that, because **no rule on blocks or signatures can bind a leader that means harm**: it can be punctual with blocks that hold only old work. Only the followers' own work shows that.
Such a leader can hold a delivery for about 150 ms, and a transaction for about 700 ms (both by arithmetic), and keep its term. The [allowance for congestion](../measurements/overload.md) lets a leader that makes its blocks slow gain up to 500 ms more. Shorter limits need a way to tell it from an overloaded one.
