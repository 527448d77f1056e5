# Overload, and the cost of one more message

Every run here was a single one, shortened to 7 to 10 s of load, without link-time optimisation, on a 32-core machine with AVX-512 that others' builds shared.
The load average was 60 to 270, and a run got between 9 and 28 cores. **Counts and profiles mean something. Rates are lower bounds, and no two runs had the same machine.**
The counts come from temporary counters in the replicas.

## The problem

With stable leaders and client credit, nobody had played an overload. Offered 300,000 a second, one lane carried 83,000 and six ledgers 21,000.
The six changed their leaders about 270 times in 92 s, and 42% of all transactions were sent again. Each defence against a bad leader took congestion for one, and added to it.

## What fed the collapse

| cause | how we knew | change |
| --- | --- | --- |
| A follower forwarded whatever had waited 65 ms, and complained of what was proposed but not yet executed | It forwarded most of what it was sent | The time for which the oldest proposal awaits execution does not count, up to `queue_ms` |
| The client kept twice its last 200 ms in flight, and the pool gave busy accounts half of its last 460 ms | One replica said "try later" where the other forwarded | The client averages over 300 ms and does not double. Each half of a share holds 460 ms |
| One "try later" made the client send everything to 2f + 1 replicas | Three replicas took the whole load | Only an unconfirmed refusal for invalidity or a rate limit does that |
| A pause of 0.8 s had all that was in flight sent to every replica | 83,000 answers of "nonce used" in one second | The timeout follows the ledger's silence |
| A transaction's second copy overtook the first, which waited for credit | The last 4,000 outcomes took 25 s, at the pace of lookups | The copy waits too |
| The leader has the most work, so each in turn was overdue or slower than its peers | 30 changes in 14 s, nearly all for those two causes | Every wait for the leader grows by four times what blocks take beyond 20 ms, up to 500 ms |
| A saturated machine still made 45 to 70 blocks a second on each ledger | By their cost in the main job, blocks and checkpoints took about half of the cores | Nagle's algorithm, below |

After these, `capacity.toml` had four changes of leader in 12 s, `headroom.toml` two and `rush.toml` one. The last two sent nothing again. That is not none: a replica that the system starves is slow, and is treated so.
The price is that a faulty leader can gain up to 0.5 s on each wait by making its own blocks slow.

**Nagle's algorithm.** If the last block took over 20 ms and two round trips to become final, a block that is not full waits for its parent, for 80 ms at most. A congested ledger then made 10 to 25 blocks a second.
It replaces the old rule that skipped checkpoints, and needs no guess at the load. We did not apply it always, because it would delay a healthy tick behind a delivery.
Our first version used the newest round trip, which under load was 14 ms of queueing and hid the congestion. It now uses the shortest recent one.

## Signatures in a build without link-time optimisation

A check took 25 µs in a replica, where [we had measured 6.7](throughput.md#signatures). We first suspected that signatures were checked several times. They were not: 6.6 million checks for 6.1 million executions.
The cause was the build. With 16 codegen units and no link-time optimisation, the AVX-512 arithmetic is not inlined. Microseconds a signature, best of 20:

| in a batch of | 8 | 32 | 128 | 512 | 1,024 | 4,096 |
| --- | --- | --- | --- | --- | --- | --- |
| 16 units | 58 | 32 | 25 | 21 | 17 | 15 |
| one unit for the library | 46 | 21 | 15 | 11 | 7.7 | 5.6 |
| one for the library and one for its caller | 21 | 13 | 11 | 6.5 | 4.8 | 4.2 |

`Cargo.toml` now fixes both at one unit. The ordinary release profile always had one, but earlier figures from quicker builds overstate what signatures cost.

## Admission

The timer that checked signatures every 6 ms is deleted. A stream's batch is parsed and checked at once, on one thread, and whatever arrives meanwhile is the next batch.
From 1,024 transactions on, batches are checked side by side. The client already gathers for 7 ms, so the timer added little. We could not compare the two on a quiet machine.

## One ledger's threads

- **Executing and committing are two threads.** Blocks that queue share a sync, so the commit window is deleted. Execution took 1.5 to 2 µs a transaction, where the one thread took 6.
- **The mempool's lock** was held for an estimated 3 µs a transaction, and the thread for the peers' sockets waited for it too. Removal now works table by table and frees outside the lock, and forwarding has its own thread.
- **The client** searched all that was in flight every 25 ms, which was a quarter of its time. It now searches only when something can be overdue.
- **The load's sender** fell behind at 500,000 a second. It now frees on other threads, and takes its lock once for all that is due.

Huge pages for the heap gave nothing: 2.0 and 2.1 cores against 2.1 and 2.1, played side by side, in twice the memory.

## A leader that takes only what is forwarded

It is never deposed, so its cost is paid in every round. A busy lane's deliveries are large, and followers held those for 200 ms. They now forward a live one of up to 1 MiB after 50 ms.
In `junk-and-censor.toml` the median from final to applied fell from 194 to 79 ms. Both followers forward each transaction at the same moment, so such a leader checks most signatures twice.

## Where it stands

| scenario | cores that the network got | result | target |
| --- | --- | --- | --- |
| `one-lane.toml` | 14 to 16 | 200,000 to 235,000 a second in its best seconds, 110,000 to 170,000 in the others | 300,000 |
| `capacity.toml` | 23 | 130,000 to 200,000 a second once the load had finished signing, 60,000 to 140,000 before | 300,000 |
| `headroom.toml` | 19 | 86,000 a second; p50 543 ms, p99 3.6 s | 300 ms |
| `rush.toml` | 17 | answers p99 593 ms, of which the load's own lateness is up to 328; receipts 962 ms; 49,000 a second; none resent | 400 ms; 500 ms; 80,000 |
| `junk-and-censor.toml` | 17 | p99 609 ms, and 227 to 347 in seven seconds of ten; all 535,301 answered | 400 ms |

The last three were audited, and clean. The first two were stopped before their audits, to free the machine.

On one lane at 200,000 a second, the replicas together took 57 µs a message: signatures 16, the kernel 8, allocation 6, SHA-256 4.5, copying 4, and a long tail. The load took 13 more for each that it signed.
With six ledgers and every core busy they took about 110 µs, blocks included. There the batches are smaller, and the same work takes longer when all cores are busy.

## What is left

- **By that arithmetic a quiet machine carries about 200,000 a second on six ledgers**, not 300,000. No single item is left that is worth more than a few percent, but for the signatures.
- A transaction is still an object of its own, with two to four allocations on each replica. The follower that holds it decodes it again from the block, and the store hashes each message a second time.
- Credit shrinks to its floor whenever finality takes over 300 ms, also where a shorter queue would not help. A starved ledger then carries 8,000 transactions in that time, which was the miss in `headroom.toml`.
