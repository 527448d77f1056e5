# Keeping history by size, in place of holds

**Problem.** A restore needs the messages and blocks that other ledgers have had since the backup. They kept those for ten minutes, unless the restored ledger's governors had ordered a hold in time.
Without one, the runbook created 500 EUR and lost 70 (agent-3, known-1). Holds had four bugs of their own, each an order that came too late or never arrived (database-43, -46 and -52, safety-38).

**Options.**

| option | result |
| --- | --- |
| A watermark that each backup moves by itself | The safe watermark is the oldest point that anybody may restore, which no program knows. |
| A hold by default | A hold never kept more than its newest `limit` bytes, so this is the next option, plus two orders and replicated state. |
| Each node keeps its newest `keep_bytes` | Chosen. It is a local setting, and there is nothing to order or to lose. |

**Decisions.**

- `keep_bytes` is one total, and not a limit for each lane as a hold's was. With 128 ledgers, a tenth of the disk for each lane would be no bound. Max-min fairness divides it, so nothing goes while everything fits.
- A replica measures its files. An agent cannot, so it counts its records in a few hundred extents, in its snapshot. What an earlier release stored is uncounted, and is kept until new records fill the share.
- A segment of history ended every quarter of the retention, which is 576 files a day, and a lookup that misses searches each. Age now ends only a segment that has a 64th of `keep_bytes`, so there are about a thousand at most.
- `reconcile`, `adopt` and `examine` read every kept block. They now begin at a header that is before the loss, or whose applied heads are on the sources' lanes. They still read the last ten minutes, so they never know less than they did.
- A new disk needed no new rule for messages: it already fetches those that f + 1 peers have or may have. Taking any one peer's word, as for a hold, would keep it unready for as long as one peer is silent. That confused fetching with waiting: see [store-8](../bugs/bug-store-8.md).
- The orders of a hold still execute, because they take a number and send a message, and old headers must replay. One number for each lane is all that remains in the state.

**What remains.** The blocks hold all inbound traffic together, so one peer's flood pushes out the record of another's payments: 4 GiB last 17 minutes at the default budget.
An agent does not know its store's disk. The cost of a lookup that misses in a full store was not measured.
