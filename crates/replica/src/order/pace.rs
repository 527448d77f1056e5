//! When a leader proposes, and whether its block cuts a checkpoint.
//!
//! A block is cheap, and a checkpoint is not: every validator signs it. So deliveries get a block at
//! once, while checkpoints keep to a beat, at most one in each. On a quiet ledger a beat has nearly
//! always passed, and nothing waits. On busy ledgers all cut at the same instant, so a validator
//! journals and sends all its votes together. See journal/pace.md.
//!
//! This is the leader's choice alone: no replica refuses a block for its pace.

/// The least time from one checkpoint to the next, on average.
const BEAT_MS: u64 = 76;
/// How long a delivery waits for those of other lanes that are expected in the same beat.
const GAP_MS: u64 = 20;
/// How long before each beat transactions are passed on.
const EARLY_MS: u64 = 14;
const LATE_MS: u64 = 3;
/// The longest that a transaction waits for others to be checked with.
const DOOR_MS: u64 = 20;
/// An idle ledger still makes blocks, or its followers would take the leader for dead.
const IDLE_MS: u64 = 200;

/// The most pressing thing that the next block would do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    Nothing,
    /// Send messages or acknowledgements, which are of no use before a checkpoint covers them.
    Outbound,
    /// Apply what has been here since this time, while more is expected.
    Partial {
        since_ms: u64,
    },
    /// Apply all that was expected.
    Inbound,
}

/// The earliest time for a block whose parent was made at `parent_ms`.
pub fn due_ms(parent_ms: u64, work: Work) -> u64 {
    let next_beat_ms = (parent_ms + 1).next_multiple_of(BEAT_MS);
    match work {
        Work::Nothing => parent_ms + IDLE_MS,
        Work::Outbound => next_beat_ms,
        Work::Partial { since_ms } => next_beat_ms.min(since_ms + GAP_MS),
        Work::Inbound => next_beat_ms.min(parent_ms + 2),
    }
}

/// Whether a lane that last moved at `moved_ms` is likely to move in this beat.
pub fn is_expected(moved_ms: u64, now_ms: u64) -> bool {
    now_ms < moved_ms + 2 * BEAT_MS
}

/// When to pass transactions on next: most of them early enough to be checked before the beat's
/// block is made, and the rest just in time for it.
pub fn gossip_ms(now_ms: u64) -> u64 {
    let before = |lead_ms: u64| (now_ms + lead_ms + 1).next_multiple_of(BEAT_MS) - lead_ms;
    before(EARLY_MS).min(before(LATE_MS))
}

/// How long it is until `due_ms`, even if the ledger's time has leapt back.
pub fn gossip_pause_ms(now_ms: u64, due_ms: u64) -> u64 {
    due_ms.saturating_sub(now_ms).min(BEAT_MS)
}

/// How long transactions can wait at the door for company and lose nothing by it, if the newest block
/// was made at `tip_ms`: once this beat has had its cut, until just before they would be passed on.
pub fn door_pause_ms(tip_ms: u64, now_ms: u64) -> u64 {
    let needed_ms = due_ms(tip_ms, Work::Outbound).saturating_sub(EARLY_MS + 2 * LATE_MS);
    needed_ms.saturating_sub(now_ms).min(DOOR_MS)
}

/// Whether a block cuts, if the last that did was made at `cut_ms`: one does in each beat.
pub fn cuts(cut_ms: u64, time_ms: u64) -> bool {
    time_ms >= due_ms(cut_ms, Work::Outbound)
}

/// Whether a transaction that came at `arrived_ms` has been left out of a cut.
pub fn is_overdue(arrived_ms: u64, now_ms: u64) -> bool {
    now_ms >= arrived_ms + 2 * BEAT_MS
}
