//! When a leader proposes, and whether its block cuts a checkpoint.
//!
//! This is the leader's choice alone: no replica refuses a block for its pace.

/// Between blocks, while there is anything to put in them.
const INTERVAL_MS: u64 = 50;
/// An idle ledger still makes blocks, or its followers would take the leader for dead.
const IDLE_MS: u64 = 200;

/// The earliest time for a block, given its parent's time and whether it has anything to do.
pub fn due_ms(parent_ms: u64, has_work: bool) -> u64 {
    parent_ms + if has_work { INTERVAL_MS } else { IDLE_MS }
}
