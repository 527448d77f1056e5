//! What a ledger remembers of another one's eras, for the day on which that one is restored from a
//! backup (protocol.md, section 6, "After a restore").

use tidewater_protocol::{Era, Sequence, canonical};

use super::Loss;

/// The most beginnings of eras that are kept apart. Merging older ones can only refuse more backups.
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
    /// If the backup of this `loss` has messages that an adopted era had abandoned, returns that era.
    /// The backup is then no prefix of the lost history, which a reconciliation assumes.
    pub fn abandoned_by(&self, loss: &Loss) -> Option<Era> {
        let is_lost = |era| loss.backup_era < era && era < loss.new_era;
        self.beginnings.iter().find(|it| is_lost(it.0) && it.1 < loss.sent).map(|it| it.0)
    }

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

    fn abandoned_by(log: &EraLog, backup_era: u64, sent: u64) -> Option<u64> {
        let loss = Loss { backup_era: Era(backup_era), sent: Sequence(sent), new_era: Era(99) };
        log.abandoned_by(&loss).map(|it| it.0)
    }

    #[test]
    fn a_backup_is_abandoned_only_if_a_later_era_began_with_fewer_messages() {
        let mut log = EraLog::default();
        for (era, kept) in [(1, 5), (1, 7), (3, 30), (2, 20), (4, 40), (5, 35)] {
            log.begin(Era(era), Sequence(kept));
        }
        let backups = [(0, 5), (0, 6), (1, 20), (1, 21), (3, 35), (3, 36), (5, 1000)];
        let found = backups.map(|(era, sent)| abandoned_by(&log, era, sent));
        assert_eq!(found, [None, Some(1), None, Some(2), None, Some(5), None]);
    }

    #[test]
    fn a_later_era_can_have_used_only_the_numbers_from_its_beginning_on() {
        let mut log = EraLog::default();
        log.begin(Era(1), Sequence(5));
        let used = [(0, 4), (0, 5), (1, 5)].map(|it| log.has_later_use(Era(it.0), Sequence(it.1)));
        assert_eq!(used, [false, true, false]);
    }

    #[test]
    fn a_full_log_still_knows_every_abandoned_backup() {
        let mut log = EraLog::default();
        (1..50).for_each(|era| log.begin(Era(era), Sequence(10 * era)));
        assert_eq!(log.beginnings.len(), KEPT_BEGINNINGS);
        assert!((1..50).all(|era| abandoned_by(&log, era - 1, 10 * era + 1).is_some()));
    }
}
