# A new leader for every block

**Summary.** The reference ledger has a new leader for every block, and clients and relayers send to every replica. So no promise
depends on detecting a bad leader. Stable leaders needed one detector for each kind of misbehaviour, and attackers kept finding
kinds that had none. The price is that blocks are no longer pipelined.

## The problem

[A stable leader](stable-leaders.md) kept its term for a day unless one of four detectors found fault with it. So every way to misbehave needed a detector, and attackers found three that had none:
a leader that gives each block its parent's time, one that leaves out greetings, and one that pads a block until no frame can carry it.

Commit `364bb7d` adds them as `clock`, `omit` and `oversize`, on the old design. We played `bad-leaders.toml` there with three ledgers, seven validators and 6,000 messages a second.
The lanes into the ledger with the `clock` leader stopped until the load did: the p99 was 18.1 s, where 2 s are allowed. The other two attackers broke nothing in that run.
No replica restarts in it, and our `oversize` block was too slow to keep its term.

Every figure here is from a single run of a development build on a machine with a load average of 50 to 120, unless it says otherwise.

## Options

Both were built.

| | `bad-leaders.toml`, p99 | what it needs |
| --- | --- | --- |
| The detectors, and terms of 48 views (`104f47f`) | 519 ms | One changed constant. The detectors, forwarding, and the clients' and relayers' tracking of the leader all stay |
| **One block a term, and all work sent to every replica** | 83 ms | None of those. A timeout, and a rule for skipping |

Both hold that scenario, so we kept the smaller. Terms of a few blocks, with no detectors, were not built: a censor would hold payments up for its whole term, and `junk-and-censor.toml` allows 400 ms.

## How it works

- **A block is due** on the tick after a block with items, and 200 ms after an empty one. That depends on the parent alone, so nobody can make a leader late by hiding work from it.
- **The timeout** is 50 ms and three times the usual overrun. Each leader's last view is remembered, and the f slowest are left out. So f leaders can neither stretch the timeout nor keep it too short.
  A failed view counts for its timeout, which makes it grow, up to 30 s. [A review](../reviews/review-badleader.md) then stretched it in two ways, and added a bound.
- **The last f leaders whose views failed are skipped**, until the ledger's time passes a multiple of 8 s. Replicas agree on that without a message, since they see the same certificates.
  If they disagree, one view fails, and its certificate brings them together again.
  The period was 20 s at first. A replica that restarted could then go without a turn for longer than promise 4 allows a message, and a ten-second test of an equivocating leader once ended before it had led.

The engine fixes its timeouts when it starts, so we still end a view by advancing the clock that we give it. It promises safety under any timing, and we use nothing else of it.

The simulation corrected four guesses. Each left a ledger with one dead replica without a block for seconds after a storm had ended.

| seed | our guess | the change |
| --- | --- | --- |
| 97 | A view counts for as long as it lasted | One that waited for a quorum counts only for its timeout |
| 217 | A leader's time should fall slowly, to ride out noise | Only its last view counts |
| 269 | Skipping f leaders is enough | A lost frame put a live leader in the dead one's place, and the dead one then cost a grown timeout. The engine's own skipping of silent leaders now applies after two advances of its clock |
| 124 | Replicas' timeouts are alike | Two had restarted with short ones, and waited for a third whose timeout had grown to 6 s. A view that f + 1 have given up is now given up at once |

## One bound on a block

The old limits covered transactions and messages, but not certificates, which can be 320 KB each. Now `limit::size` is the length of the whole encoding, with the messages that an outline leaves out, and 24 MiB is the most.
The other limits remain only to bound the work of checking. A replica already voted to finalize only once the whole block was on its disk. An answer to a peer that is catching up leaves out entries of more than 20 MiB, so it fits a frame too.

## Restarting

A replica now votes only in a view that it has entered. So after its greeting is final it need not abstain at all, where it abstained for 48 views, and after a restart of the whole ledger it abstains for one.
The log of votes has a new version, since a vote to skip no longer covers a term.

## What was deleted

The complaints and all four detectors, both kinds of forwarding and the mempool's shares for peers, the hints of who leads, the client's choice of replicas, the relayer's retransmission timer, Nagle's rule,
and the bench's handing of terms to its attackers. With what [narrow links](narrow-links.md) added, the product went from 40,424 lines to 39,802, and the named timings of the replica, the relayer and the client's dispatch from 79 to 65.

## At full size

Release builds of `68bfe55` and `7457241`, alternating on a 32-core EPYC without AVX-512 that ran nothing else. The newer commit also has the other changes made since, and skipped for 20 s.
The host took cores away in the first round, and a little in the second run of `68bfe55`. The main job was shortened to 20 s, with the attack throughout.

| send to receipt, p99 in ms | first round | second | third | cores in the third |
| --- | --- | --- | --- | --- |
| main job, `68bfe55` | 204 | 134 | 82 | 16.9 |
| main job, `7457241` | 132 | 78 | 77 | 15.9 |
| the same, with [a real sync](../../experiments/real-sync.patch) at each of the engine's steps | 110 | 86 | 87 | 16.1 |

**The engine's `sync` stays deferred until a vote leaves.** In the two quiet rounds a real one cost 8 and 10 ms, and we would have paid 5.

| one run each, `7457241` | p99 in ms | allowed | |
| --- | --- | --- | --- |
| `bad-leaders.toml` | 80 | 2,000 | held |
| `slow-nodes.toml` | 88 | 150 | held |
| `failures-at-peak.toml` | 220 | 150 | **missed**, as did its 100 ms from final to applied, with 134. It ran in the first round, when the main job itself had 110 to 132. It needs a run on a quiet host |
| `junk-and-censor.toml` | 2,390 | 400 | **missed**, with 30,800 of 34,000 a second, in 24 cores. Stable leaders had missed it on such a machine too, with 474 to 1,637. Four replicas now check each bad signature, where three did |

## What it costs

- **Blocks are no longer pipelined.** A ledger whose replicas are 300 ms apart checkpoints once in each round trip, where it did on every tick. The engine's pipelined handoff would halve that, and lets a faulty leader spoil its successor's view. It is [measured below](#pipelining-the-handoff).
  `spread-ledgers.toml` went from a p99 of 735 ms at `68bfe55` to 956, where 800 are allowed, in one run each. [A backlog drains more slowly](backlog.md#with-a-new-leader-for-every-block) too.
- Clients send twice as many bytes, and relayers four times as many for live traffic.
- Work that only one replica holds waits for that replica's turn, and for up to 8 s if it is skipped. A leader that is faulty, or kept from a block by one that is, can have another skipped in its place.

## Pipelining the handoff

To win back `spread-ledgers.toml`, we let the next leader propose and vote before its parent is notarized
([the patch](../../experiments/pipelined-handoff.patch), against `17082a69`). We played `experiments/early-execution/small-spread.toml`, shortened to 25 s,
in three alternating pairs. They were development builds, at a load average of 17 to 34 on 32 cores, and every audit was clean.

| | blocks a second | send to receipt: p50, ms | p99, ms |
| --- | --- | --- | --- |
| as built | 9.7, 10.3, 9.4 | 624, 637, 663 | 892, 860, 902 |
| pipelined | 16.9, 11.4, 15.4 | 649, 868, 648 | 820, 5,136, 997 |

We had guessed that it would save 200 ms. In calm seconds it saved about 70 ms at p99 and nothing at the median, so it did not reach the limit of 800.
Two of its three runs also had stalls, whose cause we did not trace. The other replicas still verify a proposal only once its parent is notarized, so a block
that is proposed earlier also waits longer.

**We did not keep it.** Besides the small gain, a replica would vote in a view that it has not entered, which the rule for rejoining after a restart assumes it never does.
`spread-ledgers.toml` therefore remains a miss. Terms of several blocks would pipeline properly, at the price of the longer censorship that this entry set out to remove.
