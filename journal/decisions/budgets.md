# One cost and one budget

**Summary.** Each message has one cost, in bytes and fuel, which both ends compute alike. A destination announces a budget for
each source, and the source shares it fairly among its senders. So no user of an honest source can make a lane fall behind. This
replaced allowances for each account that had no bound in total.

[ledger.md](../../docs/reference/ledger.md#budgets) has the rules. They replace those of [fair-shares.md](fair-shares.md) and
[hostile-users-at-full-rate.md](hostile-users-at-full-rate.md). Every run here shared its machine with builds, at a load average
of 50 to 150, so counts can be trusted and times are upper bounds.

## The problem

Each account had an allowance that nothing bounded in total, and the two ends of a lane counted different things. `27e8a4b` adds the
attackers `forward` and `bounce` to that code. `experiments/hostile-users/crowd-small.toml` plays them with `state` at the rates of `crowd.toml`, on three ledgers.

| development builds, 30 s of attack | at `27e8a4b` | with budgets |
| --- | --- | --- |
| end-to-end p99 of 2,000 payments a second | 102 s | 0.85 s |
| messages that the attackers got out of two ledgers | 66 million, half of them not applied 120 s later | 0.6 million |
| deliveries in blocks | 4,521 MB | 67 MB |
| memory, disk | 21.5 GB, 22.3 GB | 2.1 GB, 0.8 GB |

The old run's attackers went on for as long as it drained, which was 150 s in all. The tests in `crates/books/tests/books/crowds.rs` were also run
at `27e8a4b`, without the one line that sets `state_bytes`, and all four failed. The forwarded calls fell behind in the first block, two accounts sent 216,000
expired transfers in 2 s, the state was gone for an honest account, and the payroll was finally rejected. A bank there stopped at 8,192 customers.

## Sharing a budget

The total must be hard, a light sender must not wait behind thousands of heavy ones, and every replica must decide alike, contracts' sends included.
The first three options were reasoned about. The last three were built, one after another.

| option | result |
| --- | --- |
| A real weighted fair queue in the mempool | It is not replicated, so execution could not use it for a contract's send. One transaction also waits in several queues |
| A dynamic threshold on what is free in the bucket | With 3,000 senders of small messages the threshold is 700 bytes, so a payment with a longer memo never gets in |
| Usage that decays over a minute, for every sponsor | Fair, but it remembers every recent payer on every lane, in each copy of the limiter and in snapshots |
| A token bucket for each sponsor, whose rate halves with each step of the shared bucket's level | A payer at 70% of its share was refused among 200 attackers, since both fell in one step |
| The same, with a straight line between halvings | Fifty senders of 1 MiB kept out a newcomer's. The level fell four steps between their messages, and forgave their debts meanwhile |
| **The same, with the rate taken from the level's recent peak** | Chosen. Five greedy sponsors of sizes from 5 KB to 1 MiB get their weighted shares to within an eighth. Nothing is remembered while a budget is not contended |

**A ledger's own users are one more source.** With a budget for lanes alone, one ledger's users could write five times 4 MiB a second, and deployments would
have had none. So the same type serves both, and the congestion rule could go: the default now fits the disk.

**The destination must allow for answers.** A reply is paid for on one lane and travels on the other, whose budget may be far smaller. To exempt answers would let a captured
ledger send any number. So each message that a ledger sends adds its answer's cost to what it allows from there.

**A wrong guess.** We thought that a block whose time stands still could count for 10 ms without harm. But a faulty leader that dates its blocks ahead makes all honest
ones stand still. In a test its users got 4,524 million fuel out of a budget of 3,000. That time is now borrowed from the next advance.

## Nothing is stored twice

A block must still have a bound on fuel, since one delivery of a backlog can grant billions. Keeping the rest of a delivery in the state would have changed receipts and snapshots.
Splitting it on arrival would have made a thousand pieces of the worst one. So the leader cuts it when it proposes, with a proof that follows from the delivery's own.
After a 12 s outage under 6,000 calls a second, a backlog of about 720 million granted fuel was applied 3.2 s after the restart. Blocks held 20.9 MB for 120,510 calls, which is once their size.

## State

Equal quotas that add up are 3,221 bytes with 333,334 sponsors, and a contract counts for 256 KiB. With those alone nobody could deploy under `tidewater up`, and a busy
sender would lose nonces at its 59th gap. So an eighth of the state can be borrowed, and is promised to nobody. Sixty-four hostile sponsors can take that part for good.
A contract then needs a grant. A busy sender [did lose nonces then](../reviews/review-customers.md), and now waits.

## Compared with `68bfe55`

Release builds, each pair at the same time with one seed, on 2 or 3 ledgers and 7 validators. The figure is the end-to-end p99 in milliseconds.

| | `68bfe55` | with budgets | replicas' cores, before and after |
| --- | --- | --- | --- |
| one lane, 40,000 a second | 1,518 | 1,282 | 2.51, 2.49 |
| files of 5,000 messages, 80,000 a second | 1,374 | 1,023 | 1.98, 2.01 |
| `experiments/hostile-users/hostile-users-small.toml`, at `3c54176` | 464 | **1,229** | 3.18, 3.29 |
| the same at `7457241`, which has a new leader for every block and two listeners | 261 | 243 | 4.03, 4.03 |

We did not find the cause of the third row, and another run of that build had 879. The attackers got 45 MB more into blocks, and followers may have deposed leaders for leaving out what was over a share.
At `7457241`, `crowd-small.toml` with `keys`, 6,000 payments a second and 60 s had a p99 of 229 ms. Neither `crowd.toml` nor `hostile-users.toml` was played at full size for this entry.

## Deleted

The allowances and their slow clock, the shared rates and their reserve, the refusal of bulk under congestion, the last quarter of a lane, the destination's rate of fuel with
the fuel that each message brought, the rate of forwarding and its trap, the traffic limit, the count of contracts' unacknowledged bytes, the throttled lane in the mempool,
and `NoRoom`. Still, `size` rose by 166 lines in `books`, `proof` and `replica`, since announcements, weights, grants and cutting are new.

## What is left

- A transaction that is larger than a minute of its sponsor's share waits for as long as the contention lasts. The time that it is told assumes that nobody else sends.
- Hostile users can fill a lane in an outage of more than 12 minutes, and honest senders are then rejected as `LaneFull`.
- A burst is large for a small budget, since the largest transaction must fit. At the start of an attack each source can send about 40 million fuel at once.
- The default does not depend on the number of ledgers. Beyond twelve, governors must lower it.
- A contract's own sends trap when a backlog of calls to it is applied faster than its ledger's budget.
