# Relayers of many lanes

**Summary.** A relayer's work now follows the traffic, and an idle lane costs it no request. 64 ledgers carry 19,900 messages a second, where 2,000 a second used to collapse.
Two goals were missed in the runs below: the p99 of `wide.toml`, and 80% of the rate under overload. [many-sources.md](many-sources.md) covers the path up to the certificate.

## The problem and the floor

64 ledgers have 4,032 lanes, and 128 have 16,256. Each relayer polled every lane once a second, and scanned all of them whenever it woke. Every lane had its own acknowledgements and confirmations,
and each of those caused a block. Late deliveries were read and sent again, which made them later.

The floor is one read for each source and round, one bundle for each destination and round, and nothing for a lane that did not move.

## What we chose

Longer timers would have kept the square, so we built none of those variants.

| in place of | now |
| --- | --- |
| a scan of all lanes | dirty lanes, and a queue of deadlines |
| polled and echoed certificates | a stream of changed lanes and accepted digests. The monitor fetches only what the source does not confirm, and notices gaps in the stream. |
| a read for each lane | one read for all lanes of a source, from eight lanes on |
| an acknowledgement for each lane and second | turns, in a round of at most 30 s. One that ends a wait goes at once, and only such a one causes a block. |
| sending overdue messages again | a probe first. A congested destination gets nothing until one large bundle can go. |
| a fixed place for each source in a block | shares by recent weight, from a rotating start |
| every relayer for every destination | three for each destination, beyond eight relayers and eight ledgers |

## Following the bottleneck

These are single runs of `wide.toml`, cut to 28 s, with seed 7 and a build without link-time optimisation. Other work shared the 20 cores, at load averages from 180 to 460.
They show where the time went. They do not give each change's own gain, which we did not measure.

| state | applied a second | p99 | what we found |
| --- | --- | --- | --- |
| the table above, under rules 1 | 5,500 | | The network got 7 cores. It drained, and the audit was clean. |
| the next run | did not drain | | It got 6 cores. The client's session scanned all lanes for each header. |
| receipts by lane in the client | 18,634 | 20.6 s | A bundle held about 5 deliveries. |
| bundles gathered for 0.5 ms for each lane beyond eight | 19,894 | 963 ms | About 11 deliveries, 13.5 cores. Validators split their batches, so proofs took 1,409 bytes a message. |

The limit is 600 ms. Validators have since closed their batches by the tick, and a table of votes hashes each batch once. The last row predates both.

Under the same conditions, these passed: `wide-quiet.toml` cut to 40 s (4.9 cores, 11.8 GB), a hub at 15,000 a second (p99 up to 500 ms), 32 of 64 ledgers that return at once (2.8 s to recover),
and three databases among 48 ledgers (p99 529 ms at 4,000 a second).

## Overload is not solved

We gave 64 ledgers 8 shared cores, and sent 20,000 a second for 14 s, 60,000 for 12 s and 4,000 for 10 s.

| state | applied a second under load | afterwards |
| --- | --- | --- |
| checkpoints verified in the aggregator's one task | 1,700 | drained in 33 s, audit clean |
| checkpoints verified apart and taken before votes, batches by the tick | 5,550 | **failed**: 288,081 of 1,038,868 were unapplied after 70 s |

In the first run, votes were evicted before their checkpoints came. In the second, delivery all but stopped for 6 s, and the audit's only complaint was the unapplied messages. We do not know why its drain was slow.
The machine's load average was 410. The build still counted an abandoned read as in transit for ever, which was mended later. And a backlog's reads halve whenever one takes a second, down to 64 messages.
That suits a [narrow link](narrow-links.md), but a shortage of processor time calls for larger reads.

## What is left for 128 ledgers

We played neither `target.toml` nor a network of sharded relayers.

- Snapshots still hold up to 64 certificates for each lane.
- One task still aggregates and schedules.
- A joint confirmation travels as one, but a block holds it as two.
- An honest leader bounds a block's reserved fuel. A hostile one can still spend it once for each source.
- The poll for forks fetches whole headers from ledgers of several replicas.
