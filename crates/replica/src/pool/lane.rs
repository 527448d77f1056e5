//! One inbound lane's verified deliveries that wait for a block, and who was asked for which.
//!
//! Promises that a delivery which moves the lane forward always finds room, and that a claim holds
//! up its chunk for one hedge at most. Assumes nothing of relayers. Never applies anything: whether
//! a delivery is next is decided again, by the light client, when its block is executed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewater_proof::{Digest, Proven, Sequence};

/// Messages in a chunk of backlog. Chunks begin at multiples of this, so all relayers cut alike.
const CHUNK: u64 = 8192;
/// How far past the cursor chunks are granted.
const WINDOW: u64 = 24 * CHUNK;
/// How far past the cursor a delivery may begin. The replica that granted it may be some blocks
/// ahead, and nobody brings a chunk again for the sake of one replica that turned it away.
const REACH: u64 = 3 * WINDOW;
const MAX_HELD: usize = 256;
const MAX_BYTES: usize = 112 << 20;
/// With more bytes than this waiting, only the first missing chunk is granted.
const CROWDED: usize = 24 << 20;
/// How long a claimed chunk is left to its first claimant.
const HEDGE: Duration = Duration::from_millis(400);
/// Only so many chunks from the cursor on are ever granted twice. A later one delays nothing yet,
/// and its claimant may only be slow.
const URGENT: u64 = 6;

/// Whether a delivery is worth checking. Decided before any cryptography.
#[derive(Debug, PartialEq, Eq)]
pub enum Room {
    Wanted,
    AlreadyApplied,
    AlreadyHeld,
    NotYet { awaited: Sequence },
}

struct Held {
    id: Digest,
    end: Sequence,
    proven: Proven,
}

pub struct Lane {
    cursor: Sequence,
    /// By first message. None contains another, so their ends are in order too.
    held: BTreeMap<Sequence, Held>,
    /// By chunk: when it was first granted, and how often.
    claims: BTreeMap<u64, (Duration, u32)>,
}

impl Lane {
    pub fn new(cursor: Sequence) -> Self {
        Self { cursor, held: BTreeMap::new(), claims: BTreeMap::new() }
    }

    pub fn cursor(&self) -> Sequence {
        self.cursor
    }

    pub fn get(&self, id: &Digest) -> Option<&Proven> {
        self.held.values().find(|held| held.id == *id).map(|held| &held.proven)
    }

    /// The delivery that goes furthest from `cursor`.
    pub fn next(&self, cursor: Sequence) -> Option<&Proven> {
        self.reaching(cursor).map(|held| &held.proven)
    }

    fn reaching(&self, from: Sequence) -> Option<&Held> {
        self.held.range(..=from).next_back().map(|(_, held)| held).filter(|held| held.end > from)
    }

    /// The first message from `from` on that no delivery here holds.
    fn first_missing(&self, mut from: Sequence) -> Sequence {
        while let Some(held) = self.reaching(from) {
            from = held.end;
        }
        from
    }

    /// Only one delivery can make another needless, never many together: or a relayer that hands in
    /// single messages would keep out those that hand in thousands.
    pub fn room(&self, range: &Range<Sequence>) -> Room {
        if range.end <= self.cursor {
            Room::AlreadyApplied
        } else if self.reaching(range.start.max(self.cursor)).is_some_and(|h| h.end >= range.end) {
            Room::AlreadyHeld
        } else if range.start.0 > self.cursor.0.saturating_add(REACH) {
            Room::NotYet { awaited: self.first_missing(self.cursor) }
        } else {
            Room::Wanted
        }
    }

    /// Holds a delivery in place of those that it contains. When full, the furthest give way.
    pub fn hold(&mut self, proven: Proven) -> Room {
        let run = &proven.delivery().excerpt.run;
        let (first, end) = (run.first(), run.end());
        let room = self.room(&(first..end));
        if room != Room::Wanted {
            return room;
        }
        let cursor = self.cursor;
        self.held.retain(|&start, held| start.max(cursor) < first || held.end > end);
        self.held.insert(first, Held { id: proven.delivery().id(), end, proven });
        while self.held.len() > MAX_HELD || self.bytes() > MAX_BYTES {
            self.held.pop_last();
        }
        match self.held.contains_key(&first) {
            true => Room::Wanted,
            false => Room::NotYet { awaited: self.first_missing(cursor) },
        }
    }

    fn bytes(&self) -> usize {
        self.held.values().map(|held| held.proven.delivery().excerpt.run.packed().len()).sum()
    }

    /// Follows an executed block. A delivery that was next, was tried and moved nothing has been
    /// refused. One that was applied only in part stays.
    pub fn advance(&mut self, cursor: Sequence, was_tried: impl Fn(&Digest) -> bool) {
        let is_stuck = std::mem::replace(&mut self.cursor, cursor) == cursor;
        self.held.retain(|&first, held| {
            held.end > cursor && !(is_stuck && first <= cursor && was_tried(&held.id))
        });
        self.claims = self.claims.split_off(&(cursor.0 / CHUNK));
    }

    /// What a relayer that can prove the lane up to `size` should deliver next: what is missing of
    /// the first chunk that nobody has claimed, or else of the overdue one granted least often.
    pub fn claim(&mut self, now: Duration, size: Sequence) -> Option<Range<Sequence>> {
        let horizon = size.0.min(self.cursor.0.saturating_add(WINDOW) / CHUNK * CHUNK);
        let is_crowded = self.bytes() > CROWDED;
        let missing = (self.cursor.0 / CHUNK..horizon.div_ceil(CHUNK)).filter_map(|chunk| {
            let first = self.first_missing(Sequence(chunk * CHUNK).max(self.cursor));
            let end = Sequence(horizon.min((chunk + 1) * CHUNK));
            (first < end).then_some((chunk, first..end))
        });
        let (_, chunk, range) = missing
            .take(if is_crowded { 1 } else { usize::MAX })
            .filter_map(|(chunk, range)| match self.claims.get(&chunk) {
                None => Some((0, chunk, range)),
                Some(&(since, grants)) => {
                    let is_urgent = chunk < self.cursor.0 / CHUNK + URGENT;
                    (is_urgent && now >= since + HEDGE).then_some((grants, chunk, range))
                }
            })
            .min_by_key(|(grants, chunk, _)| (*grants, *chunk))?;
        let (_, grants) = self.claims.entry(chunk).or_insert((now, 0));
        *grants = grants.saturating_add(1);
        Some(range)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_three_full_blocks_behind_takes_all_that_its_peer_grants() {
        let (mut ahead, behind) = (Lane::new(Sequence(27 * CHUNK)), Lane::new(Sequence(0)));
        let grants = std::iter::from_fn(|| ahead.claim(Duration::ZERO, Sequence(u64::MAX)));
        let rooms = Vec::from_iter(grants.map(|chunk| behind.room(&chunk)));
        assert!(!rooms.is_empty() && rooms.iter().all(|room| *room == Room::Wanted));
    }
}
