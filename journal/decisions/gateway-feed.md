# One feed for streams and polls

## The problem

Every stream and every poll asked the replicas for itself. In a release build, a poll cost the gateway 176 to 296 µs against a bare route's 19, and the replicas as much again. An event of a stream cost about 200 µs against 12, and of 10,000 subscribers 6,696 got nothing.

Reading the code showed three more faults.

- The cache of a ledger's header was behind a fair lock. Every poll took it, and so did the task that wakes all streams. Each holder had to be scheduled before the next, so streams waited behind all polls.
- A slow reader's stream could park while it held that lock.
- When a ledger's era was a second old, every poll in flight asked a quorum for it.

## The design

- **The ring is only a cache.** It is one map of receipts by lane and number, bounded in bytes and in age. It need not be contiguous, and an absence proves nothing. So its edge is no special case: a miss makes the lookup that was made before.
- **The resolver is unchanged.** It already treats one replica's receipt as possibly stale, and the ring stands in for that replica. The rules on forks, freezes and lost messages are still written once.
- **An entry counts only under the destination's present era, adopted era and keys.** Nothing has to be cleared at a recovery, so nothing can be cleared too late.
  The first version took the adopted era from the receipt's header. A review found that a block may apply numbers and then reopen them by an adoption, so it is now the era of the receipt's certificate.
- **An entry counts only if the ledger showed it after the request arrived, or within the lane's lease.** One lookup a second renews the lease. This is what stops the answers when a ledger drops the gateway's key. Headers are public, so without it a refused key would get "not yet" in place of 403.
- **"Not yet" is one quorum's header for all who asked before it was read**, at most every 10 ms.
- **A receipt's messages are read once, at its second poll**, from the source and under the receipt's own head. One consistency proof then confirms them all against the source's header.
- **Blocks are pushed.** A stream's event used to wait for the next poll of the header, up to 65 ms, and then for a lookup.

## Options that were not built

| option | why not |
| --- | --- |
| One task for each lane that looks up its next receipts | It still costs a lookup for each block of each lane, and two round trips. `banks.toml` has 180 lanes and 16 ledgers. |
| "Not yet" from one shared lookup for each lane | It needs no lease, but 40 polls a second on each of many lanes would share almost nothing. |
| Following the deliveries too | Every message's bytes would pass through every gateway, although most are never polled. |
| Reading a receipt's messages at its first poll | A lone poll on a busy lane would fetch up to 512 KiB for one message. |

## Measurements

Test builds, on four cores that also ran two ledgers of four replicas and the client. The old and the new gateway took turns on one network, three times each. In the first pair both had two threads, and in the others the new one had more.
128 connections asked about one message for 2.5 s. The streams had three events a second. The replicas' figures include their idle 0.35 cores.

| | gateway, µs each | replicas, cores | a second |
| --- | --- | --- | --- |
| poll, before | 474, 410, 436 | 1.72 to 1.79 | 2,600 to 3,000 |
| after | 63, 52, 67 | 0.34 to 0.41 | 27,700 to 43,500 |
| with `any_bytes`, before | 314, 277, 293 | 1.58 to 1.69 | 4,300 to 5,000 |
| after | 56, 51, 60 | 0.34 to 0.39 | 32,200 to 42,900 |
| "not yet", before | 263, 229, 305 | 1.36 to 1.40 | 4,500 to 6,300 |
| after | 78, 81, 91 | 0.42 to 0.46 | 11,100 to 11,200, which the 10 ms bound |
| event among 10,000 streams, before | 303, 290, 357 | 0.80 to 0.96 | |
| after | 24, 22, 26 | 0.37 to 0.47 | |

Before, 632 to 732 of the 10,000 streams got their events, and the others got none. Now all do, at a p99 age of 170, 109 and 130 ms.
A bare route was not measured in this build. Against the release build's 19 µs, a poll misses the aim of twice the floor. The lock, the ring and the pushed blocks were not measured apart.

A scenario on the same four cores had two ledgers, one gateway, 2,000 payments a second with two polls each, and a replica of each ledger cut off for half of the time. The new build also has the gateway's new admission and threads, so this is the gain of both. Every audit passed.

| | p99 to receipt, ms | polls answered, of 60,570 |
| --- | --- | --- |
| before | 2,390, 1,195, 1,176 | 14,087, 26,125, 26,483 |
| after | 355, 381, 314 | 42,795, 49,581, 47,757 |

## Polls wait without their lane's permit

That left 18 to 29% of the polls unanswered. They come in bursts, and each held one of its lane's 256 permits while it waited for the shared header.
That wait now has a bulkhead of its own, of 16,384 for each destination, and a poll takes the lane's permit after it. The shared reads of messages lost their bound by that, so each source allows 256 at once.

The same scenario, in three alternating pairs on a quieter machine:

| | p99 to receipt, ms | polls answered, of 60,570 |
| --- | --- | --- |
| before | 208, 257, 187 | 52,976, 54,652, 56,562 |
| after | 342, 287, 193 | 59,414, 59,250, 59,698 |

The p99 was higher in each pair. The new build ran first, and the times fell from run to run, so three pairs do not tell a cost from that drift.

A second reading also found that a stream's lookup still dated a receipt by its header. It showed a receipt whole although its own block had reopened some of its numbers. Comparing the certificate's era too [was not enough](../bugs/a-stream-skipped-a-reopened-number.md).

## What is left

- About 2% of that scenario's polls are unanswered, and the cause was not traced. A poll without `any_bytes` still holds the lane's permit while it waits for the source's header, or for the list of frozen lanes.
- A status does not use the feed. It asks both ledgers and the validators about a dozen things, of which the ring has two.
- A gateway that may read only one lane of a destination gets no pushed blocks. Up to 32 of its streams then look up each event, and the others share it.
- "Not yet" about an EVM chain is still a lookup, since only that reads the chain.
- A gateway that also submits to a ledger follows its blocks twice, on separate connections.
