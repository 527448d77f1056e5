# Replacing disks during a dispute destroyed the blocks that a recovery needs (ledger-32)

**How it showed.** A forgery displaced a payment of 500 EUR. The destination's disks were then replaced in turn, each when `health` was green. `recovery examine` no longer listed the forgery, and the adoption passed over the payment. A check from outside, on real processes, found it.

**Cause.** During a dispute a replica kept its blocks a day longer, but a new disk fetched only the ordinary retention and was then called ready.

**Fix.** One function tells the store what to keep, for pruning, for the backfill and for discarding a damaged store. Beyond the ordinary retention a new disk fetches blocks until all but f peers say that they have no older one.
The payment itself no longer depends on blocks: see [safety-2](bug-safety-2.md).

**Test.** `testing/regressions/plain/disks_during_dispute.py`.

**What remains.** `examine` still takes a quorum's "pruned" for the ledger's, so it does not list a forgery whose block only one replica has.

**Cost.** For a day after a dispute or a recovery, a new disk fetches up to a day of blocks before it is ready, and each replica asks its peers for an older block once a second. That was not measured.
