# Each feature through each interface

`testing/features.py` prints the table. This entry has the gaps that its first runs showed, on `74513913`.
The machine had ten times as many runnable threads as cores, so only processor times and counts are given, and those are inflated too.

## The gaps

| gap | processor time | cause | outcome |
| --- | --- | --- | --- |
| A lone payment with its receipt, in an optimised gateway | 15 ms, against a goal of 2 | About 100 write calls for each payment. The profile is flat, and a quarter of it is the kernel. | **Missed.** See below. |
| Any command that opens a network of 40 validators | 80 ms, where `--version` takes 9 | By reading: the network file's 40 proofs of possession are checked at each start. | Left, since that check guards against rogue keys. |
| 1,000 payments at once from Python | three times the wait over HTTP | The transaction was encoded anew for each use of its hash. | A third less: see below. |
| Python's first proof of 40 validators | 0.2 s, against a goal of 0.5 | 40 pairings. | Met. `python -m tidewater verify` takes 0.8 s, of which 0.55 are imports. |

## Python's encoding

The figures are for signing, encoding and hashing one transaction of 1,000 orders, as `Client` does. Each is the median of nine, in three alternating runs.

| change | ms | verdict |
| --- | --- | --- |
| none | 141, 185, 179 | |
| A transaction remembers its hash | 117, 99, 120 | Taken. |
| Also a cache of parsed annotations | 123, 124, 117 | No gain. |

## The gateway's long polls

While a request waits, the gateway asks all four replicas for their newest header every 50 ms. The guess was that this is most of the cost.
[A patch](../../experiments/streamed-cursors.patch) wakes the requests from the stream of inbound lanes, and polls twice a second. The runs alternate debug builds on one network, with 31 payments each.

| checkpoint interval | figure | polling | streamed |
| --- | --- | --- | --- |
| 40 ms | ms for a payment | 11.9, 19.4, 17.9 | 14.6, 18.2, 13.0 |
| 200 ms | ms for a payment | 23.7, 24.9, 17.4 | 19.2, 16.5, 19.3 |
| 200 ms | the process's writes | 3,006, 3,266, 2,701 | 1,994, 1,861, 1,935 |

The guess was wrong. The patch saves a third of the writes, and a time that is within the noise, so it was not taken.
By reading, the rest is the session, which sends to four replicas and verifies every block of the source, and the receipt's reads from both ledgers.
