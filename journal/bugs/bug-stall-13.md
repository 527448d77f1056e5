# Anybody could evict a relayer's accepted deliveries (stall-13)

**How it showed.** An independent review of stalls sent 256 valid deliveries around the boundary of two chunks. They brought no new message, and evicted every later chunk. A million messages took up to 10 s, and 0.8 s without that.

**Cause.** A lane's full queue evicted the delivery that was furthest from the cursor. A relayer that was told `NotYet` also took its upload to be in the pool, and did not carry it again until its timer fired.

**Fix.** A full queue first evicts a delivery that its neighbours cover, which loses no message. That alone would leave the same attack with 256 single messages in a gap, so a queue that lacks places next evicts the furthest delivery under 128 KiB,
though never the nearest of all. A chunk now goes only if the queue is full of large deliveries that are nearer and all needed. A relayer counts `NotYet` as lost.

**Tests.** The two in `crates/relay/server/tests/eviction.rs`. The relayer's part has no test of its own.

**Cost.** One pass over the queue for each eviction.
