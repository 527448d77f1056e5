# ops-14: `health` said that history reached further than a peer's payments

**Who found it.** An outside check of the operator's tools.

**How it showed.** `health` said that a ledger's history reached back to block 1. A peer was then restored from a later backup, and payments that it needed were gone.

**Cause.** `health` looked only for the oldest block. Lanes are pruned apart from the blocks, and a small payment takes more room in its lane than in its block.

**Fix.** It also looks for each lane's oldest message, and reports the block after which the ledger has every block and every message. If a lane cannot be read in time, or with the caller's key, the line says so, and `has_all_lanes` is false.

**Test.** `testing/regressions/ops/ops_14_health_overstates_reach.py`, which failed before. It takes four minutes, and is run by hand.

**Cost.** `health` reads one message of each lane that has sent any since the oldest block, and makes a binary search if that one is pruned. These reads share the 2 s that it already allowed.
