# tops-5: `restore` no longer helped a ledger's only, damaged store

**How it showed.** A check of the fix of [ops-1](bug-ops-1.md) flipped a bit in an old block of a ledger of one replica. `restore` kept the store, whose repair then waited for that block for ever, although the backup had it.

**Cause.** That fix left the backup's blocks to the peers, and there were none.

**Fix.** If all of a host's stores are being repaired, `restore` adds the newest given copy of each one's own past to its quarantined stores. The repair takes each block from whichever has it intact, so nothing is lost and no order is needed.

A damaged mirror whose store was lost had the same flaw (tops-9). `restore` now quarantines it, so the start takes its newer blocks. No store is current then, so that ledger needs an order.

**Tests.** `tops_5_lone_damaged_store.py` and `tops_9_damaged_mirror_and_backup.py`, in `testing/regressions/ops`.

**Cost.** Room for a third copy until the repair ends. If no copy has the damaged block, the operator must still move the store away to give up its blocks, and the command says so. An earlier release's backup is not used for a repair.
