# Admission, and repeats from memory

## The problem

A gateway's overload fed itself. A repeat went to the replicas, waited for a timeout and for one of 32 lookups, and was then looked up a second time. Each receipt that was more than eight blocks late cost a lookup too.
Each transaction that had waited for 2 s asked the replicas about the gateway's access. Signatures were checked before permits were taken, and what waited for that check had no bound. There were two threads on any machine.

## The design

| change | why |
| --- | --- |
| A thread for each core, from two to eight | On crowded cores a process gets time in proportion to its threads. |
| One session for each ledger, which forgets the requests that have gone | A new one began every 16,384 transactions, and each verified all blocks. |
| Permits before signatures, from one pool of 1 GiB | A refusal is cheap, and many ledgers that are down cannot exhaust the memory. |
| One question about access for all slow requests | The questions came exactly when the replicas were busiest. |
| A ring of the last minute's blocks, of 256 MiB in all, indexed by id | The id is the hash of the signed bytes, so a repeat needs no signature check. It has permits of its own. |
| A repeat waits for a reading of the era that began after it | The ring alone would answer without a quorum, or from a block that a recovery has lost. All repeats share at most 50 readings a second. |

## What was measured

All runs are of development builds on four cores of a machine that was compiling, so processor times say more than latencies. Old and new alternated.

**Repeats.** One gateway on one core took 16,000 payments at 4,000 a second in batches of 20, and then the same bytes again. Only the ring acts on the second pass.

| three runs each | before | after |
| --- | --- | --- |
| a first try, µs of the gateway | 81, 77, 66 | 97, 74, 76 |
| a repeat, µs of the gateway | 667, 629, 528 | 71, 70, 61 |
| a repeat, µs of four replicas, with their idle cost | 907, 849, 674 | 64, 68, 58 |
| a repeat's p99, ms | 8,268, 7,032, 5,281 | 36, 36, 61 |

**A flood of new payments.** 256 connections posted batches of 256 for 6 s to a gateway on one core, and waited a second after a refusal. This shows the early permits. Each is one run.

| | before | after | with the refusal by delay, below |
| --- | --- | --- | --- |
| payments a second | 16,000 | 18,800 | 19,000 |
| p99 of an answer, and of a refusal, ms | 1,873, 1,732 | 1,169, 456 | 1,070, 485 |
| payments a second, with two busy loops on that core | 3,200 | 7,400 | 7,300 |
| p99 of an answer, and of a refusal, ms | 9,590, 3,492 | 2,925, 1,597 | 3,055, 1,241 |

**Scenarios**, with all changes together. The threads' gain was not measured alone.

| | before | after |
| --- | --- | --- |
| `http-storm.toml` at an eighth of its rate, with two ledgers and 0.1 polls a payment: p99 from send to receipt, ms | 3,430, 4,989, 3,588 | 401, 503, 390 |
| `over-http.toml` at a fifth, with three ledgers and one gateway: messages a second, of 4,000 | 1,278 | 3,261, 3,171 |
| its p99, s | 28.7, and it never came to rest | 16.9, 16.9 |

The second is still a miss. It needs more than four cores: each of the gateway's threads waited for a core nine times as long as it ran. A trace of one more run found no lookup among 1,900 sampled receipts, so the gateway was late, but did no more work for it.

That trace also showed that a block's receipts waited up to 1.8 s for the reading of the era, which expires each second. It is now renewed in the background. With that alone added, one run of the second scenario had 3,681 a second and a p99 of 15.1 s, and one of the first 362 ms. That is little more than the spread.

## What failed, and what is left

- **Refusing by the queue's delay gained nothing.** A heavy caller's request yielded once, and its new transactions were refused if that took 100 ms. The table's last column shows no clear change. Our guess is that a request makes many short trips through the runtime's queue, and no long one. It is not in the product.
- So a full gateway still answers after the time that 16,384 transactions take, and it parses a body before it refuses it. A refusal within 100 ms was not reached.
- A repeat on a gateway that has been idle for two seconds, or one that is older than the ring, still costs two lookups.
- Timing a session's batches to the tick was not built. Its cost in latency could not be measured on these cores.
