# Two listeners in place of the processor scheduler

This supersedes [processor-shares.md](processor-shares.md), and the scheduler's part of [hostile-user-review.md](../reviews/hostile-user-review.md).

## The problem

All of a replica's unlisted callers, honest payers included, shared one token bucket. A step was charged after it ran, so one long step became a debt that
everybody waited for: 25 seconds of "evidence" with 9,800 keys shut every client out for two minutes. To protect payers inside that one queue we had added
credit for transactions, a weight for recent customers, a penalty for bad signatures, three levels of address prefix, a semaphore that skipped suspended waiters,
and six thread pools for kinds of question. Each answered one attack. With the scheduler simply switched off, attackers raised a network's cores from 4.5 to 17.8, so something had to replace it.

## The choice

Honest payers cannot be told from attackers by their behaviour, so they are told by their keys.

- **A listed key has a share of its own**, and no queue in common with another key or with the public. Clients are listed in `network.toml`, beside relayers.
- **The public has one thread**, for its handshakes, its queries and its signature checks. The thread sleeps when it has used more than 0.3 of a core, so no number of addresses raises the total.
- **One limiter serves both** (`wire/src/serve/cpu.rs`). A step is charged to its key or address, times the number of callers in debt. Busy callers thus divide the pool evenly, and nobody waits for another's debt.
- **The public's steps are short**: 64 signatures, or the keys of two committees.

These were reasoned about, and not built:

| option | why not |
| --- | --- |
| A fixed share for each key | Eighteen Byzantine keys must fit into one thread, which leaves each 5%. A relayer with a backlog needs most of that thread. |
| A limit on requests for each address, with `governor` | Requests differ in cost by four orders of magnitude, and listed keys need a limit on time anyway. |
| A low priority for the public's thread | It takes the books' and the mempool's locks, and would be descheduled while it held them. |
| Always two ports | Validators call from anywhere, so the nodes' port is open too, and its handshakes need the same defence. Every address in genesis, proposals and recoveries would have doubled. A second port is therefore an option, and by default both listeners share one. |

## What it costs

An unlisted payer has lost its protection against a flood from many addresses. The bench's load is now a listed client, so `hostile-users.toml` measures what a listed
bank sees, and no longer what an anonymous one does. One unlisted client can send only what 0.3 of a core can check.

The public's submissions are checked on one further thread, which the 0.3 does not cover. The reputation of a relayer's connection remains, since it keeps
the cost of false certificates from listed relayers small.

One timer went (`bad_signature_penalty`), with the constants for credit and customers. The one new constant bounds a single sleep, so that the public's thread can be stopped.

## The gateway

The gateway had the same fault: payments shared 256 places for uploads with sockets that sent nothing, and their connections to the replicas with readers of large notices.
Now an upload takes places only for the bytes that have come, beyond the first 16 KiB. Transactions, lookups and downloads each have their own connections and budgets.

One client paid and read its balance in a loop for 8 s, on two ledgers and a busy machine. One run each; the first column is a release build, and the others are development builds.

| | `68bfe55` | own connections | downloads on their own thread too |
| --- | --- | --- | --- |
| nobody else | 201 payments | 193 | 194 |
| 256 sockets that send headers and no body | 1, and 79 refused | 192 | 200 |
| 250 readers of one 1 MiB notice | 1 | 9 | 192 |

We had guessed that the shared connections were the whole cause. The middle column shows that the shared threads were as much of it.
A status or a receipt of a large message is still a lookup, so many readers of those can slow other lookups. Limits for each address remain a reverse proxy's job.
