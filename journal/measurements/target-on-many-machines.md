# `target.toml` on many machines

## The question

`wide.toml` carries 20,000 messages a second among 64 ledgers and 40 validators, in 13 of one machine's 32 cores. `target.toml` has five times the messages, five times the headers for validators to verify,
four times the lanes and certificates 2.5 times as large, so it needs at least 65 cores, and 20 more for its load. No run on one machine can say:

1. whether 128 ledgers and 100 validators carry 100,000 messages a second at a p99 of 1 s, and if not, which role is the limit;
2. whether 16 sharded relayers keep their traffic within a link;
3. what three regions and a machine that loses power do to the other lanes.

The smallest cluster that answers this has 16 machines of 8 cores, each with eight ledgers, six or seven validators and a relayer, and five more for the load, of 20,000 a second each.

That guess was too small: see the first run. The second question was whether the target's own 320 cores suffice, on 40 machines.
The third is whether [cheaper relayers](../decisions/sharded-relayers.md) bring the p99 under 1 s there. It needs the same 45 machines, since 16 were saturated.

## The method

`tidewater-harness hosts` played each run once, on a private network and an optimised build without link-time optimisation. The build had the fixes of [overload](../decisions/wide-overload.md), and neither key revisions nor leaving.
By then `wide.toml`, `wide-quiet.toml` and `changes.toml` had each passed on one machine. The machines were virtual, with 8 cores and AVX-512. Their links were tunnels with a round trip of 3 ms, which used the machines' own cores,
and their host took up to a quarter of some. Five more machines played the load. Every audit was clean.

On 40 machines, sixteen had a relayer and two ledgers, the others had four ledgers, and each had two or three validators.

| | 16 machines | 40 machines | 40 machines in three regions |
| --- | --- | --- | --- |
| scenario | `target.toml` | `target.toml` | `target-three-regions.toml` |
| seed | 277882650415886 | 206619430316646 | the same |
| applied, a second | 99,166 | 99,891 | 100,146 |
| send to receipt, p50 | 5.6 s | 498 ms | 692 ms |
| send to receipt, p99 | **21.1 s** | **1,034 ms** (limit 1,000) | 1,134 ms (limit 2,000) |
| final to applied, longest | **34.4 s** | 1.7 s | 2.0 s |
| cores: replicas, relayers, validators, silent validators | 46, 16, 13, 8 | 55, 23, 17, 10 | 63, 27, 22, 7 |
| memory; disk | 104 GB; 74 GB | 75 GB; 51 GB | 93 GB; 49 GB |
| the busiest relayer, in and out | 39 MB/s | 41 MB/s | 105 MB/s |
| all relayers send | 229 MB/s | 231 MB/s | 541 MB/s |
| proof bytes for each message | 1,517 | 1,571 | 2,376 |
| verdict | missed | **missed by 3%** | passed |

## What limits it

**Sixteen machines were saturated.** Under a tenth of their time was idle, a third went to the kernel, and more than a core of each went to its tunnels. The network still carried the rate, about five seconds late, and lost nothing.

**On 40 machines the relayers are the limit.** Each used 1.0 to 1.7 cores, since it verifies all 128 sources and all votes, whatever its shard. Until second 90 no second had a p99 above 930 ms.
Then one relayer was killed, which left its destinations with two in place of three, and most periods of five seconds had one above 1 s. A destination gets the quickest of its relayers, so we think that fewer of them show each one's pauses.
That was not traced, and the host's share of some machines was 12% to 25% at the time. The machines were about half idle. The next steps are a relayer that verifies only the rows of its destinations, and four copies of a shard.

**Proofs are far above their floor, and traffic less so.** The figure counts each delivery's certificate written out, which is 67 signatures, or 4.4 kB, and a delivery carries only three or four messages.
On the wire a bundle shares one table of votes. The floor is the 548 bytes of checkpoint and about 150 of range proof for each delivery, or about 200 for each message.
With three copies of that and of a body of about 200 bytes, a relayer must send 7.5 MB/s. It sent 14, and received 19, mostly headers with all their rows.

Replicas sent 1.3 GB/s, of which the validators and relayers received under half. The rest went to the five loads, each of which reads every ledger's blocks.

## Three regions and a loss of power

The round trips were 80, 160 and 220 ms, with 4 MiB receive buffers and Cubic, and 23 validators were silent. At second 86 a machine with two ledgers, a relayer and two honest validators lost power, and it was started again 10 s later.
The table's latencies are of the lanes between the other 126 ledgers, whose worst second had a p99 of 1.7 s. Every message that was final at the restart was applied 4.8 s later, and the p99 of all lanes was under 1.5 s in the next period of five seconds.

**The relayers sent more than twice as much as in one site, and little of that was repeats.** They sent 1,030 more bytes for each copy of a message, and the proofs in blocks grew by 805.
Validators that are far apart end their batches at different moments, so a certificate needs a path of 232 bytes for each batch, and a round takes several bundles with a table each.
On one machine, the same delays among 18 ledgers and 21 validators raised the relayers' output by 53% and the blocks by 50%, but the uploaded bodies by only 5%.

## What went wrong on the way

- 20 million accounts with the default opening balance exceed what one balance can hold, so the network could not be made. The bench now lowers it.
- One start failed, because copying the files took longer than the time to the start.
- The judge took 5 to 10 minutes and 29 GB, on one machine. It reads every block itself, and the whole cluster waits meanwhile. The runs took 9 minutes, and the cluster was held for 50, which is 270 core-hours.
