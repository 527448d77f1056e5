//! When transactions are passed on, so that they reach the leader before its next tick.

/// How long before each beat transactions are passed on.
const EARLY_MS: u64 = 14;
const LATE_MS: u64 = 3;
/// The longest that a transaction waits for others to be checked with.
const DOOR_MS: u64 = 20;

/// When to pass transactions on next: most of them early enough to be checked before the beat's
/// block is made, and the rest just in time for it.
pub fn gossip_ms(beat_ms: u64, now_ms: u64) -> u64 {
    let before = |lead_ms: u64| (now_ms + lead_ms + 1).next_multiple_of(beat_ms) - lead_ms;
    before(EARLY_MS).min(before(LATE_MS))
}

/// How long it is until `due_ms`, even if the ledger's time has leapt back.
pub fn gossip_pause_ms(beat_ms: u64, now_ms: u64, due_ms: u64) -> u64 {
    due_ms.saturating_sub(now_ms).min(beat_ms)
}

/// How long transactions can wait at the door for company and lose nothing by it, if the newest block
/// was made at `tip_ms`: once this beat has had its cut, until just before they would be passed on.
pub fn door_pause_ms(beat_ms: u64, tip_ms: u64, now_ms: u64) -> u64 {
    let needed_ms = (tip_ms + 1).next_multiple_of(beat_ms).saturating_sub(EARLY_MS + 2 * LATE_MS);
    needed_ms.saturating_sub(now_ms).min(DOOR_MS)
}
