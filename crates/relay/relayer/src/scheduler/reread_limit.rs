//! A token bucket that limits repeated reads of one lane's messages.
//!
//! A destination decides when uploads count as lost, so a captured one could make the relayer read
//! from its sources without end. Every read takes its size from the bucket. Time adds [`BYTES_PER_S`],
//! and messages that were read add [`REFUND`] times their size when the cursor first passes them. So
//! a lane that moves is never held back, whatever one replica has had the relayer read before. Only a
//! recovery of the destination, which its governors sign, lets messages earn their refund again.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use tidewater_protocol::Sequence;

use super::action::MAX_BYTES_IN_FLIGHT;

const BYTES_PER_S: i64 = 2 << 20;
/// The factor by which an empty bucket grows with each round trip of a backlog.
const REFUND: u64 = 4;
/// The bucket's capacity, which allows everything in flight to be lost four times in a row.
const MAX_CREDIT: i64 = 4 * MAX_BYTES_IN_FLIGHT as i64;
/// The most reads that await their refund. Beyond this, the furthest from the cursor is forgotten.
const MAX_READS: usize = 4096;

#[derive(Debug)]
pub(super) struct RereadLimit {
    /// The size of each read that the cursor has yet to pass, by its end and then its start.
    reads: BTreeMap<(Sequence, Sequence), u64>,
    /// The messages that have earned their refund, so that a cursor which goes back earns it for none
    /// again. These are disjoint ranges, as the start of each by its end.
    refunded: BTreeMap<Sequence, Sequence>,
    credit: i64,
    credited_at: Duration,
}

impl Default for RereadLimit {
    fn default() -> Self {
        let (reads, refunded, credited_at) = Default::default();
        Self { reads, refunded, credit: MAX_BYTES_IN_FLIGHT as i64, credited_at }
    }
}

impl RereadLimit {
    /// Whether a read may begin now.
    pub fn allows(&self, now: Duration) -> bool {
        self.credit_at(now) >= 0
    }

    /// Records a read of `sequences` that returned this many `bytes`.
    pub fn record(&mut self, now: Duration, sequences: Range<Sequence>, bytes: usize) {
        (self.credit, self.credited_at) = (self.credit_at(now) - bytes as i64, now);
        self.reads.insert((sequences.end, sequences.start), bytes as u64);
        if self.reads.len() > MAX_READS {
            self.reads.pop_last();
        }
    }

    /// Refunds the reads that `cursor` has passed, each for the part that no other was refunded for.
    pub fn on_cursor(&mut self, cursor: Sequence) {
        while let Some(read) = self.reads.first_entry().filter(|it| it.key().0 <= cursor) {
            let ((end, start), bytes) = read.remove_entry();
            let new = self.mark_refunded(start..end);
            let refund = REFUND * bytes * new / (end.0 - start.0).max(1);
            self.credit = MAX_CREDIT.min(self.credit + refund as i64);
        }
    }

    /// Lets every message earn a refund once more, because the destination may have lost it.
    pub fn forget_refunds(&mut self) {
        self.refunded.clear();
    }

    /// Adds `read` to the refunded messages, and returns how many of it are new there.
    fn mark_refunded(&mut self, read: Range<Sequence>) -> u64 {
        let (mut merged, mut new) = (read.clone(), read.end.0 - read.start.0);
        while let Some((&end, &start)) =
            self.refunded.range(read.start..).next().filter(|(_, start)| **start <= read.end)
        {
            self.refunded.remove(&end);
            new -= end.min(read.end).0 - start.max(read.start).0;
            merged = merged.start.min(start)..merged.end.max(end);
        }
        self.refunded.insert(merged.end, merged.start);
        // The two lowest ranges become one, which can only withhold refunds.
        if self.refunded.len() > MAX_READS
            && let Some((_, start)) = self.refunded.pop_first()
        {
            self.refunded.values_mut().take(1).for_each(|next| *next = start);
        }
        new
    }

    fn credit_at(&self, now: Duration) -> i64 {
        let elapsed_ms = now.saturating_sub(self.credited_at).as_millis() as i64;
        MAX_CREDIT.min(self.credit + elapsed_ms * BYTES_PER_S / 1000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::ZERO;
    const CHUNK_BYTES: usize = 1 << 20;

    fn chunk(number: u64) -> Range<Sequence> {
        Sequence(1024 * number)..Sequence(1024 * (number + 1))
    }

    /// Reads the first chunk for as long as that is allowed, and returns how often it was.
    fn use_up(limit: &mut RereadLimit, mut after_each: impl FnMut(&mut RereadLimit)) -> usize {
        let read = |_: &usize| {
            let is_allowed = limit.allows(NOW);
            if is_allowed {
                limit.record(NOW, chunk(0), CHUNK_BYTES);
                after_each(limit);
            }
            is_allowed
        };
        (0..10_000).take_while(read).count()
    }

    #[test]
    fn a_cursor_that_passes_the_same_messages_again_earns_no_more_reads() {
        let limit = &mut RereadLimit::default();
        let reads =
            use_up(limit, |it| [1024, 0].into_iter().for_each(|at| it.on_cursor(Sequence(at))));
        assert!(reads <= MAX_CREDIT as usize / CHUNK_BYTES + 1 + REFUND as usize, "{reads}");
        assert!(!limit.allows(NOW) && limit.allows(Duration::from_secs(1)));
    }

    #[test]
    fn a_restored_destination_gets_at_full_speed_what_was_never_read_for_it() {
        let limit = &mut RereadLimit::default();
        for number in [1000].into_iter().chain(0..1000) {
            assert!(limit.allows(NOW), "at chunk {number}");
            limit.record(NOW, chunk(number), CHUNK_BYTES);
            limit.on_cursor(chunk(number).end);
        }
        assert_eq!(limit.mark_refunded(Sequence(5)..chunk(1001).end), 1024);
        assert_eq!(limit.refunded.len(), 1);
    }

    #[test]
    fn a_lane_that_moves_is_not_held_back_by_what_was_read_before() {
        let limit = &mut RereadLimit::default();
        use_up(limit, |_| {});
        for last in (0..1000).map(|it| chunk(it).end) {
            limit.record(NOW, Sequence(last.0 - 1)..last, 1024);
        }
        for number in 0..1000 {
            assert!(limit.allows(Duration::from_secs(1)), "at chunk {number}");
            limit.record(Duration::from_secs(1), chunk(number), CHUNK_BYTES);
            limit.on_cursor(chunk(number).end);
        }
    }
}
