> **Superseded** by [two-listeners.md](two-listeners.md).

# Sharing a replica's processor among its callers

## The problem

A client that sent 6 MB/s of bad signatures raised a ledger's median from 0.09 to 7.9 s. One thread served every caller
but the peers, small batches were verified on it, and a bad signature cost its sender nothing. Memory and connections had
limits, but processor time had none. The mempool was first come, first served, so one account could fill it.

## Options

These were reasoned about, and only the last was built.

| | why not, or why |
| --- | --- |
| Verify every batch on another thread | It moves one cost. TLS, HTTP/2, decoding and queries stay on the same thread. |
| A limit on requests for each address | Requests differ in cost by four orders of magnitude, and one gateway may speak for every honest user. |
| A bucket of processor time for each address | Each new address brings a full bucket. A hundred addresses with 20 ms each hold the thread for 2 s. |
| Ban a connection after a bad signature | A gateway or a benchmark that passes on a few invalid transactions would lose its valid ones too. |
| One bucket for all, fair queuing behind it, and credit for useful work | No number of addresses raises the total, and a sender of valid transactions never queues. |

## The choice

- **Four threads serve sockets**: for peers, for validators and listed relayers, for the public, and for handshakes, before
  which a caller's identity is unknown. A relayer may now hold an identity key, which the network file lists. It signs nothing,
  and a relayer without one is served with the public.
- **Each step of a connection's tasks is timed** by the thread's own CPU clock, as is its work on other threads. The wall clock
  would charge an honest caller for the time in which the whole process was descheduled.
- **The public's steps together get 0.4 of a core** (`wire/src/serve/cpu.rs`). The connection that has used least goes first, and a step
  counts once for each connection of its address.
- **A transaction that enters the mempool earns 100 µs**, and 10 ns a byte. A connection with credit is outside the queue.
- **A bad signature costs 500 µs**, from the credit, and beyond that as a suspension of the connection.
- **In the mempool an account may hold no more than is still free**, and blocks are filled by fair queuing among accounts. We did not
  choose eviction of the largest holder, because a transaction that was taken would then vanish without an answer.

## What is left

A caller that only reads has no credit. It goes before heavier callers, but shares the 0.4 of a core with as many addresses as an
attacker has. Valid transactions buy credit that can be spent on queries, up to 200 ms at a time.

[A later review](../reviews/hostile-user-review.md) broke the mempool's rule and parts of this scheduler, and changed both.
