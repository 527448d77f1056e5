> **Partly superseded** by [rotating-leaders.md](rotating-leaders.md).

# Submitting a transaction

All runs here used the development profile on a shared machine whose load average was 65 to 290, on 32 cores.
Counts and audits mean something, and times are only upper bounds.

## The problem

A client gave each transaction to one replica, which passed it to all the others. The client guessed who censored,
from probes and from which transactions overtook which. At `aace26a`:

- Invalid traffic and one censor together gave a p99 of 16 s, and 105 invalid transactions never got an answer.
  The client sent 875,000 transactions again, of 795,000. We did not establish the exact cause, and removed the guessing.
- Offered 300,000 a second, the surplus waited 10 s and was never refused. Every queue was bounded in size, and none in time.

## Who gets a transaction

| option | copies from the client | beside a censor |
| --- | --- | --- |
| One replica, and gossip (before) | 1, and 3 between replicas | the client must find it |
| The leader alone | 1 | a timeout for each transaction, and nobody else knows that it was ignored |
| **The leader and the f replicas that would lead next** | 2 | the follower forwards after a checkpoint interval and 25 ms |
| 2f + 1 replicas always | 3 | the same, and invalid transactions never wait |

Only the third was built, with the fourth as its fallback. Every replica checks every signature once in all of them. A replica that
the client did not send to checks a whole block in one batch.

An invalid transaction needs f + 1 refusals, so one silent replica of two leaves it unanswered. After about 0.1 s it goes to
everybody, and for the next 10 s everything goes to 2f + 1 replicas. The client never decides which replica was at fault.
The third replica gets the valid transactions too, or the connection would earn only penalties there. By arithmetic, a client with
one bad signature for six good ones would also have run out of processor credit, so the credit rose from 100 to 150 µs and the penalty fell from 500 to 200 µs.

The follower is the next leader, so a change of leader moves nothing. The client learns the leader from f + 1 replicas, on the
streams that it submits on. The hint in `Follow` comes from one replica, which might lie.

A follower that has forwarded in vain gives the transaction to all its peers. Each forwards it too before it complains, so a
replica cannot have an honest leader deposed by telling everybody but the leader. A transaction that has met a rate limit or lost its nonce is
dropped, not complained of.

## Overload

| option | why not |
| --- | --- |
| Refuse when the oldest transaction is too old (CoDel) | Rate-limited transactions wait in the pool, so a hostile user would control that age |
| Credit granted by each replica | It must be divided among streams, which anybody can open, and a faulty replica can grant none |
| **Credit earned by what became final** | chosen |

By Little's law, a queue that holds no more than left it in the last 150 ms delays nothing by much more than that. The client applies this to
what it has in flight, and the pool to each share, with a longer window. One type does both (`wire/src/credit.rs`). Fairness among
accounts is unchanged. The cost: a ledger that is slow for other reasons gets only the least credit, about 4,000
transactions at a time, or 8,000 of those that do not give up.

## Deadlines

"Try later" proves nothing, since one replica may have taken the transaction. Headers have no state root, so absence cannot be proved
without reading every block. Instead a block after a transaction's signed deadline *rejects* it. The sender sends the same bytes again and gets an
ordinary receipt, either of its timely execution or of its rejection. That needs no new kind of proof, and fills the gap in the nonces.

## What was measured

Two ledgers, four validators and `checkpoint_ms = 15`, unless stated.

| run | result |
| --- | --- |
| 6,000 a second, half as many invalid, a censor on each ledger | all 57,867 answered, 518 sent again; answers p99 96 ms, receipts 164 ms |
| `junk-and-censor.toml` at full size and 76 ms, shortened to 8 s and 60,000 accounts | all 428,774 answered, 25,201 sent again, audit clean; but 22,000 a second and a p99 of 3.9 s, at a load average of 200 |
| `rush.toml` at full size and 76 ms, shortened to 6 s a phase and 60,000 accounts | audit clean, 82,000 a second, 0.6% sent again; but answers p99 3.5 s, and the load itself sent up to 3.1 s late, at a load average of 120 |
| 40,000 a second on one lane | none sent again; receipts p99 79 ms; 8.5 cores |
| 300,000 a second offered on one lane, giving up, twice | 92,000 and 104,000 carried; answers p99 242 and 216 ms, receipts 300 ms |

From 10,000 to 40,000 a second, one more message cost the network 135 µs and the load 25 µs, in this profile. In an earlier profile signatures were
21 µs, on four replicas, and the rest was flat. **One source is limited by its executor's thread,** at 5.6 to 6.8 µs a message: hashing 0.8, copying 0.6,
looking up the account 0.4, and a long tail. 300,000 a second needs 3.3 µs. Writing to the store and emptying the pool could move to other threads. That was done [later](../measurements/overload.md), and the credit was changed too.

## What went wrong

- Refusals first went through the task that reads blocks. Offered 200,000 a second, a starved client then carried 9,000, and 23,000 once
  `try_submit` refused on the caller's thread. The two runs had different load averages.
- A fixed timeout sent half of all transactions again on a slow machine. It now follows the slowest recent transaction.
- Each draft hashed and rate-checked all blocks in flight again, under the pool's lock. Each block is now walked once.
- The leader hint was first the opening reply of every stream, which a client that reads one reply takes for its answer. It must now be asked for.
- A change of leader first sent all that was in flight to the new follower, though f + 1 replicas had it. The runs above include that, but for `rush.toml`.

## Deleted

Gossip and its timing, transactions that waited in the pool unchecked, and the client's probes, shunning and window for each replica. Without tests, the files
concerned went from 1,142 lines and 21 constants to about 1,245 and 17, with 10 new named timings. They are longer, because forwarding, deposing and credit are new.
