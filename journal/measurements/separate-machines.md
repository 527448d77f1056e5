> **Partly superseded** by [narrow-links-on-machines.md](narrow-links-on-machines.md).

# Stable leaders on separate machines

## The problem

Stable leaders, bundles and batch votes had only run on one machine, where no write is lost and no link is narrow. We had four questions: whether power loss still loses nothing, what the latency is on one site and in three regions,
whether 24 ledgers work, and whether a million messages a second do. [machines.md](../../docs/reference/machines.md) describes the machines and has the main figures. Every figure here is a single run on machines whose hosts were shared.

## Power loss

We expected any failure to be here, since [the rules for syncing and rejoining had changed](../decisions/stable-leaders.md#what-must-be-on-disk). There was none.

| run | code | losses | of every machine | messages audited | a file written without syncing had lost its end |
| --- | --- | --- | --- | --- | --- |
| planned, 270 s | `e6827ed` | 16 | 6 | 5.5 million | 228 of 228 times |
| random, 150 s, with disks of 1,000 operations a second and 2 to 8 ms more on each link | `e6827ed` | 32 | 9 | 3.1 million | 394 of 417 |
| planned, 150 s, with 1,500-byte packets, and the slow disks and links for the last four losses | `8dca1f6` | 15 | 8 | 3.1 million | 266 of 291 |

| what lost power | for | worst second at `e6827ed` | at `8dca1f6`, with 1,500-byte packets |
| --- | --- | --- | --- |
| a ledger's leader, four times in a row | 3 s | 0.22 s | 0.14 s |
| a whole ledger, or two | 4 s | 6.7 s | 7.8 s, for two ledgers with 13 validators and a relayer |
| a machine with seven validators | 4 s | 0.08 s | 0.11 s |
| all 40 validators; all relayers | 4 s | 4.7 s; 4.5 s | not played |
| everything but the load | 4 s | 7.6 s | 7.1 s |
| everything, and again 3 s after the restart | 2 s each | 10.4 s | 4.9 s |

The third run followed changes to how the store syncs. The file that kept its end shows that some losses dropped nothing on a machine; that happened only in the runs that slowed the disks, which can write data early.
A ledger that starts as a whole is back 2 to 3.5 s after its processes, of which 0.9 s is its wait for running peers.

## One site: where the time goes

A relayer logged its own events ([the patch](../../experiments/separate-machines)), at `e366a71` with `checkpoint_ms = 12`. From a block's time until the relayer has its finality proof takes 10 ms, and the certificate 7 more,
or 11 to 15 under attack, when the slowest honest validator is needed. The destination's block takes as long as the source's. With the waits for a tick and for the destination's block, the median cannot get far below 37 ms.
The goal of 35 ms at p99 needs fewer steps or quicker links than these tunnels.

Our first guess was the clocks. They differed by up to 24 ms, so the ledgers' ticks did not coincide, and validators could not batch them. Setting the clocks gave no gain that we could tell from the noise, and neither did the other settings.

| clocks | attack | interval | changed | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| apart | no | 12 | | 40 | 53 |
| apart | no | 8 | batch window 4 ms | 37 | 56 |
| apart | yes | 12 | | 49 | 75 |
| apart | yes | 12 | batch window 8 ms | 44 | 88 |
| set | no | 12 | | 42 | 60 |
| set | yes | 12 | | 45 | 116 |
| set | yes | 16 | batch window 8 ms, tick wait 2 ms | 42 | 84 |
| set | yes | 12 | batch window 6 ms, no tick wait, spacing 1 ms | 50 | 80 |

A batch window of 8 ms had the two lowest medians under attack, and deserves a longer comparison. All later runs had their clocks set.

## Three regions

With 1,500-byte packets and BBR, about half of the seconds had a p99 that was one round trip too long. We suspect BBR's periodic probe, which cuts the window to four packets; large packets would have hidden that.
Cubic with no slow start after idling removed it. We changed both settings together, and did not trace the connections. With each ledger in one region, 230 ms of the remaining 313 are distance.

The load could not start at first, because it read its accounts' nonces in 82 round trips. It now asks for eight pages at once.

## A stall on narrow links

With 0.1% loss, Cubic carries about 2 Mbit/s on a connection of 220 ms, by the usual formula. That is far below the load, so a backlog was expected. But the network did not drain it in the minute after the load ended.
**We released the machines before reading that run's logs**, and a comparison with BBR was lost with them.

On one machine, [`narrow-source.toml`](../../experiments/separate-machines/narrow-source.toml) holds a source to 3 Mbit/s, and its lane stopped: 32 messages were applied in a minute.
A relayer read four chunks of 8,192 messages at once, each read had five seconds, and one that timed out was lost whole. Now a read that takes two seconds halves the size of the lane's next reads, down to 64 messages, and one that succeeds within half a second adds a quarter.
The scenario then passed, and drained in 47 s. Our first rule shrank only on failure and grew on any success. It kept overshooting, and applied 24,000 of the 56,000 waiting messages in the minute.
The lane still stands for about 20 s while the sizes fall and the abandoned replies clear the link.

That first run had left a third of its transactions unanswered, and two ledgers had changed their leaders 60 and 43 times. We played it twice more with the fix, and with one load beside every replica. **Both runs failed.**

| code | what happened |
| --- | --- |
| `8dca1f6` | Every message was applied, with a p99 of 21 s. Three replicas were still behind at the audit, and two of them did not move at all. |
| the same with [a timeout for downloads that grows](../../experiments/separate-machines/download-timeout.patch) | Ledger 4 made almost no block for a minute, and ledger 2 none for over two. All four of its replicas stood at one height, and found each of about 70 leaders overdue or ignoring work. Three other replicas were behind at the audit, and one caught up later. |

The second audit also found 7,916 messages that "nobody asked for". That is exactly how many more the sources held than the load had heard of, refunds aside, so we take them for transactions that became final unheard, after the load had given up.

Two more places have a fixed size and a fixed time. We read both causes from the code, and did not trace them.

- A replica asks a peer for 2 MiB of blocks and waits 2 s, which needs 8 Mbit/s. The patch did not clearly cure that, so we left it out.
- A leader proposes up to 4 MiB of transactions and 12 MiB of deliveries however narrow its links are, and has at most about 2 s. Each deposed leader's block, and the forwarded transactions, stay in the send queues ahead of the next one's.
  The remedy would be a block size that falls while terms end without a final block, and dropping queued blocks of ended terms. **It is not built.**

## Relayers divide the sources

With 24 ledgers, final to applied had a median of 800 to 860 ms at intervals of 60, 80 and 120 ms alike. A million messages a second gave 600,000. No thread was full in either case.
But each relayer sent 195 to 265 MB a second, which is all that a tunnel carries. With 24 ledgers, 92% of its bundles timed out and went to all four replicas, which made it worse.

The cause is that every relayer did everything. With 24 ledgers there are 552 lanes, each delivery holds 134 signatures, and four replicas send each accepted certificate back.

| option | |
| --- | --- |
| More relayers | Each would still carry everything. |
| Aggregate certificates for large committees | They would help 24 ledgers and not the million, and cost a pairing on every delivery. Not tried. |
| Divide by destination | Each relayer would still need every vote, and every source's stream. Not tried. |
| **Divide by source** | Votes, messages and accepted certificates all divide, and so does the monitor, which already works by source. |

So a relayer's file may name its `sources`, and the requests for votes and for accepted certificates name them too. The price is that "one honest relayer" now has to hold for each source.
A relayer that is later given more sources does not look back over the blocks that it has already reviewed.

With 24 ledgers the replicas now use 138 cores, the validators 61 and the relayers 22. Final to applied has a median of 88 ms, and a fifth of the bundles still go to every replica.

## What is left

- `up --host` surveys every ledger for its status line, which took 13.5 cores on 71 hosts. The later runs of large networks started the roles directly, as the systemd units do.
- The audit reads balances one page at a time, and so takes half a minute across regions.
- With six ledgers and the default skew, offers of 600,000 and 800,000 a second gave about 500,000 and 620,000, and the busiest ledger fell 13 s behind. With three relayers that carried everything, 400,000 already waited 3 s.
