//! A cache of values that each cover a range of a lane's numbers. It is bounded in bytes and in age, and
//! evicts first in, first out. No I/O.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Bound, Range},
    time::Duration,
};

use tidewater_protocol::{Lane, MessageId};
use tokio::time::Instant;

/// A lane, and the number after a value's last.
type Key = (Lane, u64);

struct Slot<T> {
    start: u64,
    value: T,
    bytes: usize,
    /// When the value was last seen.
    shown: Instant,
}

pub struct Ring<T> {
    slots: BTreeMap<Key, Slot<T>>,
    /// Each key once, with its first sighting, in the order of insertion.
    order: VecDeque<(Key, Instant)>,
    bytes: usize,
    max_bytes: usize,
    max_age: Duration,
}

impl<T: Clone + PartialEq> Ring<T> {
    pub fn new(max_bytes: usize, max_age: Duration) -> Self {
        Self { slots: BTreeMap::new(), order: VecDeque::new(), bytes: 0, max_bytes, max_age }
    }

    /// The value that covers `id`, and when it was last seen. Where ranges overlap, it may find none.
    pub fn find(&self, MessageId { lane, sequence }: MessageId) -> Option<(T, Instant)> {
        let later = (Bound::Excluded((lane, sequence.0)), Bound::Included((lane, u64::MAX)));
        let (_, slot) = self.slots.range(later).next()?;
        (slot.start <= sequence.0).then(|| (slot.value.clone(), slot.shown))
    }

    /// Of two values that end at the same number, the one that was seen later stays.
    pub fn insert(
        &mut self,
        lane: Lane,
        numbers: Range<u64>,
        value: T,
        bytes: usize,
        shown: Instant,
    ) {
        let key = (lane, numbers.end);
        match self.slots.get_mut(&key) {
            Some(kept) if kept.shown > shown => return,
            Some(kept) if kept.value == value => return kept.shown = shown,
            Some(kept) => self.bytes -= kept.bytes,
            None => self.order.push_back((key, shown)),
        }
        self.slots.insert(key, Slot { start: numbers.start, value, bytes, shown });
        self.bytes += bytes;
        self.evict(shown);
    }

    /// Counts more `bytes` for the value that ends at `end`.
    pub fn grow(&mut self, lane: Lane, end: u64, bytes: usize, now: Instant) {
        if let Some(slot) = self.slots.get_mut(&(lane, end)) {
            slot.bytes += bytes;
            self.bytes += bytes;
            self.evict(now);
        }
    }

    fn evict(&mut self, now: Instant) {
        while let Some(&(key, since)) = self.order.front()
            && (self.bytes > self.max_bytes || now.saturating_duration_since(since) > self.max_age)
        {
            self.order.pop_front();
            self.bytes -= self.slots.remove(&key).map_or(0, |it| it.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{LedgerId, Sequence};

    use super::*;

    const LANE: Lane = Lane { source: LedgerId(0), destination: LedgerId(1) };
    const SECOND: Duration = Duration::from_secs(1);

    /// What covers each of the first eight numbers, with a dot for nothing.
    fn covered(ring: &Ring<char>) -> String {
        let find = |it| ring.find(MessageId { lane: LANE, sequence: Sequence(it) });
        (0..8).map(|it| find(it).map_or('.', |it| it.0)).collect()
    }

    #[test]
    fn a_number_is_found_only_within_a_range_of_its_own_lane() {
        let (mut ring, now) = (Ring::new(100, SECOND), Instant::now());
        ring.insert(LANE, 1..3, 'a', 1, now);
        ring.insert(LANE, 4..6, 'b', 1, now);
        ring.insert(LANE.reverse(), 0..8, 'x', 1, now);
        assert_eq!(covered(&ring), ".aa.bb..");
        assert!(ring.find(MessageId { lane: LANE, sequence: Sequence(u64::MAX) }).is_none());
    }

    #[test]
    fn the_oldest_values_go_when_there_are_too_many_bytes_or_they_are_too_old() {
        let (mut ring, now) = (Ring::new(30, SECOND), Instant::now());
        for (start, value) in (0..).zip("abcd".chars()) {
            ring.insert(LANE, start..start + 1, value, 10, now);
        }
        assert_eq!(covered(&ring), ".bcd....");
        ring.grow(LANE, 4, 10, now);
        assert_eq!(covered(&ring), "..cd....");
        ring.insert(LANE, 4..5, 'e', 0, now + 2 * SECOND);
        assert_eq!(covered(&ring), "....e...");
        ring.insert(LANE, 5..6, 'f', 31, now + 2 * SECOND);
        assert_eq!((covered(&ring).as_str(), ring.bytes), ("........", 0));
    }

    #[test]
    fn a_value_of_a_replaced_history_never_takes_the_time_of_its_successor() {
        let (mut ring, now) = (Ring::new(100, 10 * SECOND), Instant::now());
        let found = |ring: &Ring<_>| ring.find(MessageId { lane: LANE, sequence: Sequence(1) });
        ring.insert(LANE, 0..2, 'a', 10, now);
        ring.insert(LANE, 1..2, 'b', 20, now + SECOND);
        ring.insert(LANE, 0..2, 'a', 10, now);
        assert_eq!((found(&ring), ring.bytes), (Some(('b', now + SECOND)), 20));
        ring.insert(LANE, 1..2, 'b', 20, now + 2 * SECOND);
        assert_eq!((found(&ring), ring.bytes), (Some(('b', now + 2 * SECOND)), 20));
    }
}
