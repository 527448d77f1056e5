# store-3: a short outage deleted all that a replica kept

**How it showed.** In an outside check of the store, a replica with a larger `keep_bytes` than its peers was down for 1,000 blocks. It took their snapshot, although they had every block that it had missed. Over 2,000 messages were then on no replica.

**Cause.** A state sync replaces the store's history, and was chosen whenever it was faster. The backfill brings back only what a peer has.

**Fix.** Replicas report their `keep_bytes`. One that keeps blocks or messages which f + 1 peers would not keep replays the missed blocks, however many they are.
Keeping the old files as a source for the backfill was the other idea. It saves less, since a lane must have no gap, and the peers may have pruned its missed messages long before their blocks.

**Test.** `testing/regressions/store/store_3_state_sync_discards_kept_history.py`.

**Cost.** Such a replica takes longer to catch up. A replica's status has one more field.

## When the peers have pruned the missed blocks too

Only a state sync is left then, and it still deleted the older history: a payment's receipt got 410.

**Fix.** A replica whose `keep_bytes` exceed its peers' keeps the replaced generation, as [a repair keeps its old store](bug-wops-6.md). The file `ends-G` marks it, and holds its lanes' last positions.
It answers lookups of receipts, and the backfill makes the inbox archive from its blocks.

**Test.** `testing/regressions/store/store_3_peers_prune_missed_blocks.py`.

**Cost.** Up to twice `keep_bytes` of disk, until the new generation has filled its own.

**What remains.** The older messages, notices and streams of blocks are served only once a backup has filled the gap. A replica that differs from its peers only by a longer `retention_s` still loses the older history.
