//! What a ledger remembers of another one's eras, so that a reader can tell whether a recovery has
//! given a message's number to another.

use tidewater_protocol::{Era, Sequence, canonical};

/// The most beginnings of eras that are kept apart. Merging older ones can only make more numbers count as reused.
const KEPT_BEGINNINGS: usize = 16;

/// Where one source's eras began and ended, in the lanes between it and this ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EraLog {
    /// The source's newest era that this ledger knows of.
    pub newest: Era,
    /// The size of the lane to the source when this ledger learnt of that era. Every answer to a message
    /// of an earlier era is below it.
    pub answers_end: Sequence,
    /// Adopted eras, each with the most messages that its lane can have kept from earlier eras. Both rise.
    beginnings: Vec<(Era, Sequence)>,
}

canonical!(struct EraLog { newest, answers_end, beginnings });

impl EraLog {
    /// Whether an adopted era after `era` can have given a message the number `sequence`.
    pub fn has_later_use(&self, era: Era, sequence: Sequence) -> bool {
        self.beginnings.iter().any(|it| it.0 > era && it.1 <= sequence)
    }

    /// Notes that the source's `newest` era was learnt when the lane to it ended at `answers_end`.
    pub(crate) fn learn(&mut self, newest: Era, answers_end: Sequence) {
        (self.newest, self.answers_end) = (newest, answers_end);
        // The successor of a replaced ledger begins in era 0 again.
        self.beginnings.retain(|it| it.0 <= newest);
    }

    pub(crate) fn begin(&mut self, era: Era, kept: Sequence) {
        if self.beginnings.iter().any(|it| it.0 >= era && it.1 <= kept) {
            return;
        }
        self.beginnings.retain(|it| it.0 > era || it.1 < kept);
        self.beginnings.push((era, kept));
        self.beginnings.sort_unstable();
        if self.beginnings.len() > KEPT_BEGINNINGS {
            self.beginnings[0].1 = self.beginnings.remove(0).1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_era_can_have_used_only_the_numbers_from_its_beginning_on() {
        let mut log = EraLog::default();
        log.begin(Era(1), Sequence(5));
        let used = [(0, 4), (0, 5), (1, 5)].map(|it| log.has_later_use(Era(it.0), Sequence(it.1)));
        assert_eq!(used, [false, true, false]);
    }

    #[test]
    fn a_full_log_still_knows_every_reused_number() {
        let mut log = EraLog::default();
        (1..50).for_each(|era| log.begin(Era(era), Sequence(10 * era)));
        assert_eq!(log.beginnings.len(), KEPT_BEGINNINGS);
        assert!((1..50).all(|era| log.has_later_use(Era(era - 1), Sequence(10 * era))));
    }
}
