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

MEASUREMENTS

## What is left

- A status does not use the feed. It asks both ledgers and the validators about a dozen things, of which the ring has two.
- A gateway that may read only one lane of a destination gets no pushed blocks. Up to 32 of its streams then look up each event, and the others share it.
- "Not yet" about an EVM chain is still a lookup, since only that reads the chain.
- A gateway that also submits to a ledger follows its blocks twice, on separate connections.
