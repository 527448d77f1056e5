//! A token bucket that limits repeated reads of one lane's messages.
//!
//! A destination decides when uploads count as lost, so a captured one could make the relayer read
//! from its sources without end. A first read is free and adds its size to the bucket. Time adds
//! [`BYTES_PER_S`].

use std::{collections::BTreeMap, ops::Range, time::Duration};

use tidewater_protocol::Sequence;

use super::action::MAX_BYTES_IN_FLIGHT;

const BYTES_PER_S: i64 = 2 << 20;
/// The bucket's capacity, which allows everything in flight to be lost four times in a row.
const MAX_CREDIT: i64 = 4 * MAX_BYTES_IN_FLIGHT as i64;
/// The most ranges that are tracked. Beyond this, the lowest two are merged.
const MAX_RANGES: usize = 1024;

#[derive(Debug)]
pub(super) struct RereadLimit {
    /// The disjoint ranges that have been read, as a map from start to end.
    read: BTreeMap<Sequence, Sequence>,
    credit: i64,
    credited_at: Duration,
}

impl Default for RereadLimit {
    fn default() -> Self {
        let credit = MAX_BYTES_IN_FLIGHT as i64;
        Self { read: BTreeMap::new(), credit, credited_at: Duration::ZERO }
    }
}

impl RereadLimit {
    /// Whether `sequences` may be read now.
    pub fn allows(&self, now: Duration, sequences: &Range<Sequence>) -> bool {
        self.credit_at(now) >= 0 || !self.was_read(sequences)
    }

    /// Records a read of `sequences` that returned this many `bytes`.
    pub fn record(&mut self, now: Duration, sequences: Range<Sequence>, bytes: usize) {
        let earned = if self.was_read(&sequences) { -(bytes as i64) } else { bytes as i64 };
        (self.credit, self.credited_at) = (self.credit_at(now) + earned, now);
        let Range { mut start, mut end } = sequences;
        while let Some((&first, &last)) = self.read.range(..=end).next_back()
            && last >= start
        {
            self.read.remove(&first);
            (start, end) = (start.min(first), end.max(last));
        }
        self.read.insert(start, end);
        if self.read.len() > MAX_RANGES
            && let Some(((first, _), (_, last))) = self.read.pop_first().zip(self.read.pop_first())
        {
            self.read.insert(first, last);
        }
    }

    fn was_read(&self, sequences: &Range<Sequence>) -> bool {
        self.read.range(..sequences.end).next_back().is_some_and(|(_, end)| *end > sequences.start)
    }

    fn credit_at(&self, now: Duration) -> i64 {
        let elapsed_ms = now.saturating_sub(self.credited_at).as_millis() as i64;
        MAX_CREDIT.min(self.credit + elapsed_ms * BYTES_PER_S / 1000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_reads_wait_for_credit_and_first_reads_never_do() {
        let (mut reread_limit, now) = (RereadLimit::default(), Duration::ZERO);
        let range = |start, end| Sequence(start)..Sequence(end);
        [range(20, 30), range(0, 10)].into_iter().for_each(|it| reread_limit.record(now, it, 0));
        reread_limit.record(now, range(5, 10), MAX_BYTES_IN_FLIGHT + (1 << 20));
        assert!(
            !reread_limit.allows(now, &range(9, 12)) && !reread_limit.allows(now, &range(15, 21))
        );
        assert!(
            reread_limit.allows(now, &range(10, 20)) && reread_limit.allows(now, &range(30, 40))
        );
        assert!(reread_limit.allows(Duration::from_secs(1), &range(0, 30)));
    }
}
