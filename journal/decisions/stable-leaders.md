> **Superseded** by [rotating-leaders.md](rotating-leaders.md).

# Stable leaders

## The problem

With a new leader for every block, nobody knows whom to send to. So transactions were gossiped, deliveries went to every replica, and
a block could follow its parent only after a round of votes. Three heuristics rationed the cost: the stride, the guess at which lane was
due, and an adaptive view timeout that found the engine's task by its name, "voter".

The engine has stable leaders (`Terms::stable`). A term here has a million views, and replica `term mod n` leads it. The leader proposes
on its own unconfirmed blocks, three deep plus what the measured round trip needs, and 48 at most. That leaves two questions:
how a bad leader loses its term, and whether the rules for syncing and restarting still hold.

## Ending a term

The engine has no call for it, and fixes its timeouts when it starts. Only the last option was built.

| option | |
| --- | --- |
| Short timeouts | They must exceed the idle heartbeat of 200 ms and the longest round trip, so a dead leader costs 300 ms or more. They do not see a slow or censoring one. |
| Short terms | They bound censorship with no detection, but a dead or slow replica leads again every few seconds, and clients must follow each change. |
| Drop the reply to `verify` | Public, but needs a proposal, so it does not work on a dead leader. With one replica down, a lone wrong guess stalls the rest. |
| Sign the vote to skip ourselves | The engine would not know, and could vote to finalize the same view. Unsafe. |
| **Advance the clock that the engine is given** | The engine's timeouts are seconds long, and its `Clock` jumps past them. It then votes by its own rules, as after a pause of the process. |

`pacemaker/` decides when. These were its first rules, and [the one on slowness has changed since](slow-leaders.md). A replica complains of the leader if one of these holds:

- **A block or a checkpoint is overdue** by 100 ms and three round trips to a quorum. A leader follows a block that has items within a tick and 30 ms, and an empty one within 200 ms.
- **It is slow**: eight of its header signatures in a row came over 20 ms after a quorum's. One measure covers links, disk and processor, and it is relative,
  so a ledger that is slow as a whole blames nobody. It is kept for every peer, so a dead or slow replica loses its next term at once.
- **It ignores work** that this replica forwarded.

A replica joins f + 1 complaints, and stops voting in the term at a quorum. Complaints expire after 300 ms. Each of the two waits doubles when it ends a term,
up to sixteenfold, and halves every five seconds. That is what prevents flapping.

Three wrong guesses:

- We first gave the third cause no such backoff. On an overloaded machine the outside checker saw one ledger change its leader 28 times in a minute, often after only 0.4 s, which is when forwarded work
  is overdue. A freeze took 2.1 s there, against the checker's limit of 2. After each such change, the next leader is now not blamed for left-out work for 0.3, 0.9, 2.1 and at most 4.5 s.
- We first counted late signatures for every sealed block. Blocks replayed after a restart have none, so every leader looked slow and no block was ever final again.
  A block now counts only if at most f peers were late.
- We first doubled both waits at every change of leader. After three changes for other reasons, a replica behind 60 ms links no longer counted as slow.

On simulated time (`replica/tests/ledger/leaders.rs`, ticks of 76 ms), a checkpoint follows a leader's death within a third of a second, a leader behind 60 ms links is gone
within 1.5 s, and replicas 300 ms apart keep one leader and checkpoint on at least nine ticks in ten. These are the tests' bounds, not measurements of a real network.

One run of real processes (two ledgers, ticks of 20 ms, 500 messages a second, a load average near 100) struck three leaders in a row: 60 ms links with 40 of jitter, a kill, and syncs of 80 ms.
Each ledger changed its leader exactly three times. The worst p99 from send to receipt was 348 ms for the slow links, 172 for the kill and 113 for the disk, against 53 to 114 between the faults.

## What must be on disk

The engine's safety needs three things of an honest replica. The first two are as in [one-sync-a-view.md](one-sync-a-view.md); the third is new, because a vote to skip a view now skips the rest of its term.

1. **It never votes both to finalize and to skip a view.** Both votes are synced before they leave.
2. **It never votes for two blocks in a view.** Such a vote leaves unsynced if the disk holds a view at most 48 before it, and a replica that starts abstains for 48 views beyond the newest on its disk.
   The first vote of a term is a million views ahead, so it is synced.
3. **In one term, it never skips a view below one that it voted to finalize, and finalizes above one that it skipped only after seeing a finalization that covers it.** The engine derives both from its log.
   A sync writes every change of every view, so the disk always holds a prefix of what the engine wrote, ending at or after its last vote of either kind.
   The certificate that took it past a finalized view is in that prefix, and so is its vote to skip.

## Rejoining

A replica that starts trusts no disk. It waits for a decision, at view `d`, that covers a block with its fresh random greeting.

- That block was made after the start, and so was the block of `d`. No quorum can have skipped `d` or an earlier view of its term, since `d` is finalized. So no earlier life entered a view
  above `d`, and all its votes to skip or finalize are at or below `d`, where the engine starts.
- **Its votes for blocks can be higher.** A faulty leader can show one replica a private chain, which it approves up to 48 views beyond the newest notarized one, and that is below `d`.
  So it abstains through `d + 48`. With rotating leaders no such rule was needed.

While it abstains it still votes to finalize, and resigns if it leads. If the ledger needs its approval, the term ends and the abstention with it.
So a ledger that restarts as a whole pays one change of leader.

The engine may also restart several blocks behind what was executed, and asks whether those blocks are on disk. The answer is yes for any view at or below the executed one:
such a block was executed, or can never be final.

## The decision is committed with its blocks

The outside checker restored three replicas from a backup and started the fourth, as the operations guide says. The ledger forked. The fourth had executed and signed a block, and was killed
before it had a finality proof or had logged the engine's decision. It could prove nothing, so the three took the block before it as the newest and finalized another.

Waiting for a peer's unproved claim would let one liar stall every restart, and syncing the engine's log before signing would add a fourth sync to each block.
Instead each commit carries the decision that covers it, in the same write. A replica that starts offers that decision to its peers, who fetch and execute its blocks.
A decision may name a descendant, so the blocks up to that one are made durable first. A reviewer found that the first version left this out; no test forces that case.

## Planted bugs

`crates/sim/plant-bugs` breaks each rule, and the simulation's referee now also checks the first half of rule 3. Of seeds 0 to 29, which all pass without a bug:

| bug | breaks | caught by |
| --- | --- | --- |
| A vote to finalize or skip leaves unsynced | 1, 3 | seed 21: a skip below a finalized view |
| A sync writes only the newest view | 1, 3 | seed 17 |
| No abstention after a restart | 2 | seed 27 |
| A term's first vote leaves unsynced | 2 | seed 1 |
| A replica with no disk votes at once | rejoining | seed 25 |
| Abstention of one view after a greeting, not 48 | rejoining | a scripted leader that runs ahead with one replica, since no storm draws that attack |

An abstention after a restart that is merely too short is not planted. Only a unit test pins it to the sync rule.

On real processes, a replica that a scenario makes `equivocate` or `censor` never led, and so did nothing. The bench now hands it one term, by complaining with the honest replicas' keys.
It attacks until it is deposed, where it used to attack in every fourth view of the run. With the scenario key `term_s` it leads every fourth term, and the tests play both.

## When a block is proposed

On each tick of `checkpoint_ms` if there is anything to send, and that block cuts. Deliveries get a block at once. At first they waited for a tick that was within 8 ms, [which cost more than it saved](../measurements/round-timeline.md).
Blocks are bounded by bytes; the limit of 8,192 items is gone.

## What a block costs

Each replica makes three syncs (the block, the vote to finalize, the effects) and sends three rounds of messages. A small proposal shares the write of the leader's vote.
Messages about decided views stop at the router, and blocks that wait for the executor share one sync.

Those three changes took a replica from 44 to 40 context switches a block. Its CPU time did not fall: 5.6 ms a block before, and 6.1 after. Each figure is one run of two ledgers at 1,000 messages a second and ticks of 20 ms,
in the development profile, on a machine with a load average above 80, and the second run also had bundles and a profiler. So the times say little. The shares were: sockets between peers 30%,
the engine's thread 28%, execution and sealing 21%, the API 12%, workers 8%. A third of all was in the kernel, and about a tenth in Ed25519.

**One hook stays: the engine's `sync` still only marks its log as changed**, and the vote's send makes it durable. Honouring each call makes six syncs a block instead of three, and took proposal to decision from about 8 ms to 11 or more
([measured with rotating leaders](one-sync-a-view.md#what-it-gave)). It assumes that the engine runs on one thread, so that it cannot use its own vote before the send returns.

## Executing before the last vote

Built and measured later, and not taken: see [early-execution.md](early-execution.md).

## What is left

- If three replicas lose their data, a block that the fourth had not executed is lost with it. The validators notice only if it was a checkpoint.
- A faulty leader can evade the rule on slowness by claiming signatures for far heights.
- A faulty leader may stay just inside every limit: about 100 ms late with each block, as long as it includes what it is forwarded.
- Deleted: `patience` and its alarm, the stride, the beat's rules, and the guess at which lane is due.
