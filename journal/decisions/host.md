# The host: what a ledger embeds

**Problem.** The light clients, epochs, lanes, budgets and caps were interleaved with the reference ledger's accounts in one
crate. A prototype PostgreSQL agent had to rewrite numbering, refunds and headers, and had no limits, handovers or evidence.

**Choice.** `tidewater-host` holds those rules behind `Host` and `BlockExecution`. A ledger implements the `Ledger` trait,
which supplies only the effect of one message. The reference ledger uses that interface and no other. The tests of the rules
run on a second embedding, `examples/memory_ledger`.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who loops over a delivery? | The host, which calls the ledger for each message | An iterator for the ledger to drive: each ledger could then get order or refunds wrong |
| A contract's call | Run, send its message, then commit | One step: a message that is over a budget must undo the call's writes |
| Events | `Event<T>`, with the ledger's own record as one variant | Two lists: the header commits to one ordered list, and its bytes are pinned |
| Stored state | `HostSnapshot`, whose fields encode separately | One encoding: the reference ledger's snapshot interleaves its own fields |

These were decided by reasoning. The alternatives were not built or measured.

**Check.** The golden vectors did not change. Seeds 0 to 23 of the simulation give the same counters before and after `e118a32`.

## The stored state is not yet small

With 40 validators and 6 ledgers, and a delivery from each source in every block:

| part | bytes at genesis | after 1 block | after 99 blocks |
| --- | --- | --- | --- |
| header, limits, limiter and history | 3,167 | 3,167 | 3,167 |
| frontiers and light clients | 50,922 | 75,154 | 830,620 |

Each light client holds its committee (8,324 bytes) and its last 64 certificates (about 2,400 bytes each), and a block adds
one certificate to each. A ledger that stores its state in every commit must therefore not rewrite the light clients whole.
It can store a snapshot now and then and replay the blocks since, as the reference ledger does. Or `LightClient` can be split,
so that committees and certificates are stored once each by digest. That split is not built, since nothing would use it yet.

## Rate limiters

Six copies of the same GCRA became `tidewater_net::Gcra` (`03406d66`). `governor` cannot charge for work that is already done,
which five of them need. `budget::Meter` stays separate: it is a token bucket whose encoding is part of a ledger's state.
`budget::Limiter` is a fair queue. The reference ledger's `RateLimiter` and the mempool only hold copies of it.
