# Full load over HTTP

## The problem

A payment with its receipt cost the gateway about 1 ms, and nobody had played the full load through it. Reading the path showed where that went:

- one request, and one signature checked alone;
- a session that verified the whole block, and then a lookup at a replica for the same transaction, whose reply's header was verified again;
- for the message, a long poll, a lookup at the destination and a read from the source, each with its own header.

The floor is a signature in a batch (15 to 25 µs), about 2 kB of hex, and a share of each block's header.

## The options

| option | verdict |
| --- | --- |
| Build a transaction's receipt from the block that the session has verified | Taken. It also serves the single route, so existing clients gain. |
| A route for batches, with a result for each transaction | Taken. It shares the request and the signature check. Each result is what the single route would have said. |
| Stream a batch's results, and its messages' receipts, in one response | Not built. The lanes' streams already give receipts for whole ranges. The price is that a batch's answer waits for its slowest transaction. |
| Keep a session for a second after its last request | Taken. A client that paid one at a time started a session, with five streams, for each payment. |

The bench's `gateways` key plays the load that way: a batch for each ledger every 4 ms, and one stream for each lane.

## What happened

Four gateways, six ledgers, four validators, 20,000 payments and 2,000 polls a second for 8 s, on 20 cores that compilers were also using. Each is one run.

| build | gateways' cores | their memory | p99 from send to receipt |
| --- | --- | --- | --- |
| Each request asked a shared cache for the ledger's era | 3.15; 3.02 | 1.0 GB; 4.1 GB | 5.1 s; 13.9 s |
| The session asks once for each batch of events | 3.10 | 0.5 GB | 1.9 s |

The first was a convoy. The cache has a fair lock, so once one request waited, all later ones queued behind it, each for a turn of the scheduler. By then the session had dropped their block, and they fell back on lookups, which made it worse.
That is inferred from the code and from the second run, and was not traced.

The profile of the second is flat: a fifth allocation and copying, 13% the kernel, 13% headers' signatures, 9% transactions' signatures, and 9% HTTP and TLS.

## What is left

A status still asks dozens of nodes, and a long poll for one message's receipt costs what it did. A receipt in a stream has no excerpt, so a client that does not trust the source's numbering must fetch that too.
