//! Detects that the replicas' streams may have left out some of a ledger's blocks.
//!
//! A block is covered once a quorum's unbroken streams have passed it, since f + 1 honest replicas have
//! then reported it. So one replica that restarts, or keeps pretending to, causes no work.

use std::{collections::BTreeMap, ops::RangeInclusive};

use tidewater_protocol::Height;

use crate::replicas::Quorums;

pub struct Coverage {
    quorums: Quorums,
    /// By connected replica, the heights of the first and the last update of its unbroken stream.
    streams: BTreeMap<usize, RangeInclusive<Height>>,
    covered: Height,
}

impl Coverage {
    pub fn new(quorums: Quorums) -> Self {
        Self { quorums, streams: BTreeMap::new(), covered: Height(0) }
    }

    /// The greatest height that f + 1 connected replicas have reported.
    pub fn reached(&self) -> Option<Height> {
        self.quorums.reached(self.streams.values().map(|it| it.end().0)).map(Height)
    }

    /// Forgets a replica's stream, and returns whether it was the last one.
    pub fn on_lost(&mut self, replica: usize) -> bool {
        self.streams.remove(&replica).is_some() && self.streams.is_empty()
    }

    /// Takes a replica's update. If blocks may have been missed, returns the height at which those
    /// begin. The caller must then read all that the ledger has accepted until now in another way.
    pub fn on_update(&mut self, replica: usize, height: Height, is_first: bool) -> Option<Height> {
        let before = self.streams.remove(&replica).filter(|_| !is_first);
        let is_broken = before.is_none() && !self.quorums.is_quorum(self.unbroken().count());
        self.streams.insert(replica, before.map_or(height, |it| *it.start())..=height);
        if is_broken {
            let reached = self.reached()?;
            self.streams.values_mut().for_each(|it| *it = Height(0)..=*it.end());
            return Some(std::mem::replace(&mut self.covered, reached).min(reached));
        }
        let has_passed =
            |end: &Height| self.quorums.is_quorum(self.unbroken().filter(|it| it >= end).count());
        self.covered = self.unbroken().filter(has_passed).fold(self.covered, Height::max);
        None
    }

    /// The last height of each stream that has left out no block that is not covered.
    fn unbroken(&self) -> impl Iterator<Item = Height> {
        self.streams.values().filter(|it| *it.start() <= self.covered).map(|it| *it.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn followed_to(height: u64) -> Coverage {
        let mut coverage = Coverage::new(Quorums::of(4));
        let missed = [0, 1, 2, 3].map(|replica| coverage.on_update(replica, Height(5), true));
        assert_eq!(missed, [None, Some(Height(0)), Some(Height(5)), None]);
        assert!((0..4).all(|replica| coverage.on_update(replica, Height(height), false).is_none()));
        coverage
    }

    #[test]
    fn one_replica_cannot_make_blocks_count_as_missed() {
        let mut coverage = followed_to(9);
        assert_eq!([0, 9, u64::MAX].map(|it| coverage.on_update(0, Height(it), true)), [None; 3]);
    }

    #[test]
    fn one_replica_cannot_hide_that_the_others_left_blocks_out() {
        let mut coverage = followed_to(9);
        assert_eq!(coverage.on_update(0, Height(u64::MAX), false), None);
        assert_eq!(coverage.on_update(1, Height(200), true), None);
        assert_eq!(coverage.on_update(1, Height(201), false), None);
        assert_eq!(coverage.on_update(2, Height(201), true), Some(Height(9)));
    }

    #[test]
    fn a_single_replica_that_comes_back_at_a_lower_height_is_read_again() {
        let mut coverage = Coverage::new(Quorums::of(1));
        assert_eq!(coverage.on_update(0, Height(9), true), Some(Height(0)));
        assert!(coverage.on_lost(0) && !coverage.on_lost(0));
        assert_eq!(coverage.on_update(0, Height(4), true), Some(Height(4)));
    }
}
