# What a message costs, and the ceiling

`headroom.toml` carried 87,800 a second at a p99 of 8.8 s, and we did not know why. All runs here are shortened copies
(8 to 12 s, no link-time optimisation) on a 32-core machine shared with builds and tests, where the same binary's cores
varied by 15%. Profiles say more than the times do. The code is in `experiments/throughput`.

## Signatures

Four replicas check each transaction, and that was the largest part of the profile. Microseconds a signature, best of many:

| in a batch of | 1 | 4 | 8 | 32 | 200 | a key and a signature |
| --- | --- | --- | --- | --- | --- | --- |
| ed25519-zebra 4, as before | 43 | 30 | 23 | 20 | 18 | 31 |
| ed25519-zebra 5 | 39 | 30 | 22 | 20 | 18 | 31 |
| the same, with dalek's AVX-512 backend | 36 | 23 | 20 | 19 | 17 | 36 |
| **commonware's curve25519** | 18 | 25 | 12 | 7.4 | 6.7 | 15 |
| the same without AVX-512 | 39 | 80 | 35 | 30 | 33 | 31 |

We expected dalek's AVX-512 backend to be the answer, and it gave about a tenth. It spreads one point over four lanes and
decompresses points one at a time; commonware's gives each of eight signatures a lane. Larger batches were the other wrong
guess: beyond 16, zebra gains little. (With real senders [it does](#three-causes).)

The price is threefold. That library signs only after a namespace's length, so a transaction's signature is now over a zero
byte and its digest. Its authors mark it as alpha, so it checks only the stand-in's accounts: finality proofs and everything else
in `proof` stay with zebra. And it is slower without AVX-512, where zebra is used, so two replicas may ask different libraries.
Both keep to ZIP-215, and `books/tests/books/signatures.rs` holds them to one verdict on small-order points, odd spellings and
flipped bits. On a processor without AVX-512 that test compares zebra with itself.

## Then

| at 100,000 a second, in cores | before | after |
| --- | --- | --- |
| The history's index: a `BTreeMap`, then a few sorted lists (`history/rows.rs`) | about 0.6 | about 0.1 |
| The load's own signing, which takes the same machine's cores | 2.5 | 0.9 |

With these, two runs carried 99,700 a second at a p99 of 367 and 620 ms, in 21 and 25 cores and 3 more for the load.
The replicas' 17 in the first: Ed25519 4.1, kernel 3.0, BLS 1.8, allocating and copying 2.4, gRPC and tokio 1.5, SHA-256 0.8.

## The ceiling

| offered, a second | 150,000 | 200,000 | 300,000 | with `keep-sending.patch`: 150,000 | 400,000 |
| --- | --- | --- | --- | --- | --- |
| carried | 105,000 and 115,000 | 130,000 | 162,000 | 129,000 | 129,000 |

The runs were minutes apart, and the host's speed varied: the ceiling is about 130,000, and more load does not lower it. Every audit
was clean, and the surplus waited in the client. The disk wrote 300 to 550 MB a second, half or less of what it can.

Two things set it, close together. The cores: the network and the load take 26 to 31 of the 32. And the load's one session, which reads
all receipts under one lock and sends nothing to a ledger while that ledger's blocks wait to be read; the busiest ledger was seen
to idle for a third of each second. The patch makes it send all the same. No core was idle then, but receipts were read 3 to 6 s late and
p99 rose from 5 or 6 s to 8, so we left it out. The lock has [since been narrowed](#three-causes).

A client's window for a replica used to double with each round after "try later", which would explain the runs in which it
resent as often as it sent. It now grows by an eighth for three seconds. We did not see that storm again either before or after
(0.1 to 2% were resent), so only a unit test shows the change.

## Without AVX-512

On a 32-core AMD EPYC without it, `headroom.toml` is missed: 87,000 to 99,000 a second in three runs, and 63,000 to 90,000 in six with a busy host. We suspected a replica's
single threads for sockets, but no thread used over 0.37 of a core, and only one to four cores were idle. **The resending is back there**: 0.25 to 2.3 million of 3.3 million
transactions were sent again, so the slower window did not cure it. Every audit was clean. We have not separated answers of "try later" from timeouts.

### Three causes

We reproduced it on the first machine by making it use zebra: 14 s at 100,000 a second, one run for each row, shared with other work.

| | carried | send to receipt p99 | applied to receipt p50 | cores, with the load |
| --- | --- | --- | --- | --- |
| As it was | 85,600 | 6,910 ms | 485 ms | 27.6 |
| The client settles outside its lock and probes with the newest; batches of up to 768 signatures | 99,800 | 1,305 ms | 35 ms | 30.8 |
| And [a checkpoint in every second beat](../decisions/pace.md#when-the-cores-run-out) | 101,000 | 920 ms | 18 ms | 29.7 |

- **The client was the first limit, not the cores.** No replica ever said "try later", and half a second passed between a message's being applied and its receipt's being read. A session settled a whole block
  under the one lock that its six ledgers share. Whenever the holder lost its core, all six stood still. That is why a few cores were idle, and why "no thread is busy" had misled us.
- **The resending was a probe that answered itself.** See [client.md](../decisions/client.md#a-probe-that-answered-itself).
- **Large batches do help**, though the table above says not. It used a new key for each signature. Real senders recur, and zebra handles each key once in a batch. With that change the replicas' Ed25519 fell from 8.4 cores at
  85,600 a second to 7.4 at 99,800.

### What is left

That cured it where we had reproduced it, and not on the EPYC. Six runs there carried 89,000 to 100,000 a second, and the three in which we counted sent 20 to 34% of their transactions again.
Our machine with zebra on 28 cores met the file, and resent 0.3%. On 20 cores it carried 74,000 and resent 25%, and we counted why: no "try later" at all; 19 times a replica was left, with 451,000
transactions; and 491,000 more were taken back singly, having been overtaken by far. So the probe was one cause, and not the only one. Starved replicas work through queues of many seconds at
different speeds, and the client cannot tell the slowest from a censor. It should keep such a queue itself, by bounding what it has in flight in time and not in bytes. Not built.
