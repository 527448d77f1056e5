//! When a leader proposes, and whether its block cuts a checkpoint.
//!
//! A block is cheap, and a checkpoint is not: every validator signs it. So deliveries get a block at
//! once, while checkpoints keep to a beat, at most one in each. On a quiet ledger a beat has nearly
//! always passed, and nothing waits. On busy ledgers all cut at the same instant, so a validator
//! journals and sends all its votes together. Where the cores have run out, a ledger cuts in every
//! second beat only, which leaves more of them to the traffic. See journal/pace.md.
//!
//! This is the leader's choice alone: no replica refuses a block for its pace.

/// How long a delivery waits for those of other lanes that are expected in the same beat.
const GAP_MS: u64 = 20;
/// How long before each beat transactions are passed on.
const EARLY_MS: u64 = 14;
const LATE_MS: u64 = 3;
/// The longest that a transaction waits for others to be checked with.
const DOOR_MS: u64 = 20;
/// An idle ledger still makes blocks, or its followers would take the leader for dead.
const IDLE_MS: u64 = 200;
/// A replica that usually takes longer to execute and store a final block is short of cores or disk.
const STRAIN_MS: u64 = 16;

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
pub fn due_ms(beat_ms: u64, parent_ms: u64, work: Work) -> u64 {
    let next_beat_ms = (parent_ms + 1).next_multiple_of(beat_ms);
    match work {
        Work::Nothing => parent_ms + IDLE_MS,
        Work::Outbound => next_beat_ms,
        Work::Partial { since_ms } => next_beat_ms.min(since_ms + GAP_MS),
        Work::Inbound => next_beat_ms.min(parent_ms + 2),
    }
}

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
    let needed_ms = due_ms(beat_ms, tip_ms, Work::Outbound).saturating_sub(EARLY_MS + 2 * LATE_MS);
    needed_ms.saturating_sub(now_ms).min(DOOR_MS)
}

/// Whether a transaction that came at `arrived_ms` has been left out of a cut.
pub fn is_overdue(beat_ms: u64, arrived_ms: u64, now_ms: u64) -> bool {
    now_ms >= arrived_ms + 2 * beat_ms
}

/// How often this replica would have its ledger cut.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stride {
    beat_ms: u64,
    /// A running mean of how long a block takes from final to stored.
    delay_us: u64,
}

impl Stride {
    pub fn new(beat_ms: u64) -> Self {
        Self { beat_ms, delay_us: 0 }
    }

    /// No one block counts for much, so a moment's stall changes nothing.
    pub fn on_stored(&mut self, delay_us: u64) {
        self.delay_us = (self.delay_us * 15 + delay_us.min(self.beat_ms * 1000)) / 16;
    }

    fn ms(self) -> u64 {
        if self.delay_us > STRAIN_MS * 1000 { 2 * self.beat_ms } else { self.beat_ms }
    }

    fn next_cut_ms(self, cut_ms: u64) -> u64 {
        (cut_ms + 1).next_multiple_of(self.ms())
    }

    /// Whether a block cuts, if the last that did was made at `cut_ms`: one does in each stride.
    pub fn cuts(self, cut_ms: u64, time_ms: u64) -> bool {
        time_ms >= self.next_cut_ms(cut_ms)
    }

    /// Until when a leader holds back an empty block. Transactions may be waiting for the next cut.
    pub fn idles_until_ms(self, cut_ms: u64, parent_ms: u64, now_ms: u64) -> u64 {
        match self.cuts(cut_ms, now_ms) {
            true => due_ms(self.beat_ms, parent_ms, Work::Nothing),
            false => self.next_cut_ms(cut_ms),
        }
    }

    /// Whether a lane that last moved at `moved_ms` is likely to move in this stride.
    pub fn expects(self, moved_ms: u64, now_ms: u64) -> bool {
        now_ms < moved_ms + 2 * self.ms()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT_MS: u64 = 76;

    fn cuts_in_ten_beats(stride: Stride) -> usize {
        let mut cut_ms = 0;
        let cuts = |&time_ms: &u64| {
            let cuts = stride.cuts(cut_ms, time_ms);
            cut_ms = if cuts { time_ms } else { cut_ms };
            cuts
        };
        (1..=10 * BEAT_MS).filter(cuts).count()
    }

    #[test]
    fn a_ledger_cuts_half_as_often_only_while_its_blocks_keep_being_slow() {
        let mut stride = Stride::new(BEAT_MS);
        (0..100).for_each(|_| stride.on_stored(5_000));
        stride.on_stored(10_000_000);
        assert_eq!(cuts_in_ten_beats(stride), 10);
        (0..16).for_each(|_| stride.on_stored(40_000));
        assert_eq!(cuts_in_ten_beats(stride), 5);
        (0..16).for_each(|_| stride.on_stored(5_000));
        assert_eq!(cuts_in_ten_beats(stride), 10);
    }

    #[test]
    fn a_leader_that_lets_a_beat_pass_looks_again_in_the_next() {
        let (strained, parent_ms) =
            (Stride { beat_ms: BEAT_MS, delay_us: 2 * STRAIN_MS * 1000 }, BEAT_MS - 1);
        let idles_until_ms = |now_ms| strained.idles_until_ms(parent_ms, parent_ms, now_ms);
        assert_eq!(idles_until_ms(BEAT_MS), 2 * BEAT_MS);
        assert_eq!(idles_until_ms(2 * BEAT_MS), parent_ms + IDLE_MS);
    }
}
