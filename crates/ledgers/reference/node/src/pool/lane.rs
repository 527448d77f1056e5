//! One inbound lane's verified deliveries that wait for a block, and who was asked for which.
//!
//! Promises that a delivery which moves the lane forward always finds room, and that a claim holds
//! up its messages for one hedge of half a second at most. Assumes nothing of relayers. Never applies
//! anything: the light client decides again whether a delivery is next, when its block is executed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewater_ledger_state::Body;
use tidewater_protocol::{
    Delivery, Digest, InclusionProver, ProvenDelivery, Sequence, VerifyingKey,
};

use super::block_limits::weight;
use super::claims::{CHUNK, Claims};

/// How far past the cursor chunks are granted.
const WINDOW: u64 = 48 * CHUNK;
/// How far past the cursor a delivery may begin. The replica that granted it may be some blocks
/// ahead, and nobody brings a chunk again for the sake of one replica that turned it away.
const REACH: u64 = 2 * WINDOW;
const MAX_HELD: usize = 256;
/// An overlap of so few bytes is about the size of the delivery's own proof, and is not worth cutting.
const SMALL_OVERLAP: usize = 1 << 10;
const MAX_BYTES: usize = 112 << 20;
/// With more bytes than this waiting, only the first missing chunk is granted.
const CROWDED: usize = 24 << 20;
/// Unless all lanes together hold less than this, so that one lane alone can keep the ledger busy.
const ALL_CROWDED: usize = 56 << 20;

/// Whether a delivery is worth checking. Decided before any cryptography.
#[derive(Debug, PartialEq, Eq)]
pub enum Room {
    Wanted,
    AlreadyApplied,
    AlreadyHeld,
    Paused,
    NotYet { awaited: Sequence },
}

struct Held {
    id: Digest,
    end: Sequence,
    /// What its messages grant together.
    fuel: u64,
    proven: ProvenDelivery,
}

fn granted_fuel(body: &[u8]) -> u64 {
    Body::parse(body).map_or(0, |body| body.content.fuel().into())
}

pub struct Lane {
    cursor: Sequence,
    /// By first message. None contains another, so their ends are in order too.
    held: BTreeMap<Sequence, Held>,
    claims: Claims,
    is_paused: bool,
}

impl Lane {
    pub fn new(cursor: Sequence) -> Self {
        Self { cursor, held: BTreeMap::new(), claims: Default::default(), is_paused: false }
    }

    /// A paused lane keeps no deliveries, takes none and grants no claims.
    pub fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
        if is_paused {
            self.held.clear();
            self.claims = Default::default();
        }
    }

    pub fn cursor(&self) -> Sequence {
        self.cursor
    }

    pub fn get(&self, id: &Digest) -> Option<&ProvenDelivery> {
        self.held.values().find(|held| held.id == *id).map(|held| &held.proven)
    }

    /// The delivery that goes furthest from `cursor`.
    pub fn next(&self, cursor: Sequence) -> Option<&ProvenDelivery> {
        self.reaching(cursor).map(|held| &held.proven)
    }

    /// The same, for a block that has `room` for so much fuel, with the fuel that it grants.
    /// A delivery that grants more is cut to the part that fits, and so is one that is mostly applied.
    /// A source's budget counts only what a block applies, so the block must store little else.
    pub fn next_to_propose(&self, cursor: Sequence, room: u64) -> Option<(Delivery, u64)> {
        let held = self.reaching(cursor)?;
        let Delivery { certificate, batch: excerpt } = held.proven.delivery();
        let (applied, rest) = excerpt.messages.split_at(cursor);
        if held.fuel <= room && weight(&applied) <= weight(&rest).max(SMALL_OVERLAP) {
            return Some((held.proven.delivery().clone(), held.fuel));
        }
        let sums = rest.iter().scan(0, |sum, (sequence, body)| {
            *sum += granted_fuel(body);
            Some((sequence.next(), *sum))
        });
        let (end, fuel) = sums.take_while(|(_, sum)| *sum <= room).last()?;
        let head = *certificate.checkpoint.lane(rest.lane().destination)?;
        let excerpt = InclusionProver::new(excerpt, head)?.prove_part(cursor..end)?;
        Some((Delivery { certificate: certificate.clone(), batch: excerpt }, fuel))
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
        } else if self.is_paused {
            Room::Paused
        } else if self.reaching(range.start.max(self.cursor)).is_some_and(|h| h.end >= range.end) {
            Room::AlreadyHeld
        } else if range.start.0 > self.cursor.0.saturating_add(REACH) {
            Room::NotYet { awaited: self.first_missing(self.cursor) }
        } else {
            Room::Wanted
        }
    }

    /// Holds a delivery in place of those that it contains. When full, the furthest give way.
    pub fn hold(&mut self, proven: ProvenDelivery) -> Room {
        let run = &proven.delivery().batch.messages;
        let (first, end) = (run.first(), run.end());
        let room = self.room(&(first..end));
        if room != Room::Wanted {
            return room;
        }
        let cursor = self.cursor;
        self.held.retain(|&start, held| start.max(cursor) < first || held.end > end);
        let fuel = run.iter().map(|(_, body)| granted_fuel(body)).sum();
        self.held.insert(first, Held { id: proven.delivery().id(), end, fuel, proven });
        while self.held.len() > MAX_HELD || self.bytes() > MAX_BYTES {
            self.held.pop_last();
        }
        match self.held.contains_key(&first) {
            true => Room::Wanted,
            false => Room::NotYet { awaited: self.first_missing(cursor) },
        }
    }

    /// The size of the messages that it holds.
    pub fn bytes(&self) -> usize {
        self.held.values().map(|held| held.proven.delivery().batch.messages.packed().len()).sum()
    }

    /// Follows an executed block. A delivery that was next, was tried and moved nothing has been
    /// refused. One of which only a part was proposed stays.
    pub fn advance(&mut self, cursor: Sequence, was_tried: impl Fn(&Delivery) -> bool) {
        let is_stuck = std::mem::replace(&mut self.cursor, cursor) == cursor;
        self.held.retain(|&first, held| {
            held.end > cursor && !(is_stuck && first <= cursor && was_tried(held.proven.delivery()))
        });
        self.claims.advance(cursor);
    }

    /// What a relayer that can prove the lane up to `size` should deliver next.
    /// `relayer` is its key, if it is listed. All lanes together hold `pool_bytes`.
    pub fn claim(
        &mut self,
        now: Duration,
        size: Sequence,
        relayer: Option<VerifyingKey>,
        pool_bytes: usize,
    ) -> Option<Range<Sequence>> {
        if self.is_paused {
            return None;
        }
        let is_crowded = self.bytes() > CROWDED && pool_bytes > ALL_CROWDED;
        let horizon = size.0.min(self.cursor.0.saturating_add(WINDOW) / CHUNK * CHUNK);
        let missing = (self.cursor.0 / CHUNK..horizon.div_ceil(CHUNK)).filter_map(|chunk| {
            let first = self.first_missing(Sequence(chunk * CHUNK).max(self.cursor));
            let end = Sequence(horizon.min((chunk + 1) * CHUNK));
            (first < end).then_some(first..end)
        });
        let missing = Vec::from_iter(missing.take(if is_crowded { 1 } else { usize::MAX }));
        self.claims.grant(now, relayer, self.cursor, &missing)
    }

    /// A listed relayer's large delivery from `first` on was taken. It counts in that relayer's
    /// favour unless it leaves a gap before it in its chunk.
    pub fn on_delivered(&mut self, relayer: VerifyingKey, first: Sequence) {
        if self.first_missing(Sequence(first.0 / CHUNK * CHUNK).max(self.cursor)) >= first {
            self.claims.on_delivered(relayer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LISTED: Option<VerifyingKey> = Some(VerifyingKey([1; 32]));
    const RIVAL: VerifyingKey = VerifyingKey([2; 32]);

    fn granted(lane: &mut Lane, now_ms: u64, size: u64) -> Option<Range<u64>> {
        let range = lane.claim(Duration::from_millis(now_ms), Sequence(size), LISTED, 0)?;
        Some(range.start.0..range.end.0)
    }

    #[test]
    fn what_a_lane_gains_within_a_claimed_chunk_is_granted_at_once() {
        let lane = &mut Lane::new(Sequence(0));
        assert_eq!(granted(lane, 0, 3000), Some(0..3000));
        assert_eq!(granted(lane, 80, 6000), Some(3000..6000));
        assert_eq!(granted(lane, 80, 6000), None);
        lane.advance(Sequence(6000), |_| true);
        assert_eq!(granted(lane, 900, 8000), Some(6000..8000));
        assert_eq!(granted(lane, 900, 8000), None);
    }

    #[test]
    fn a_strangers_claims_do_not_delay_a_listed_relayer() {
        let lane = &mut Lane::new(Sequence(0));
        while lane.claim(Duration::ZERO, Sequence(u64::MAX), None, 0).is_some() {}
        assert_eq!(granted(lane, 0, 3000), Some(0..3000));
    }

    #[test]
    fn only_a_rival_that_has_delivered_delays_a_relayer_that_has_and_only_once() {
        let hoard = |lane: &mut Lane, now_ms| {
            let now = Duration::from_millis(now_ms);
            (0..WINDOW / CHUNK)
                .for_each(|_| _ = lane.claim(now, Sequence(u64::MAX), Some(RIVAL), 0));
        };
        let lane = &mut Lane::new(Sequence(0));
        lane.on_delivered(LISTED.unwrap(), Sequence(0));
        // Its delivery skips the message that is awaited.
        lane.on_delivered(RIVAL, Sequence(1));
        hoard(lane, 0);
        assert_eq!(granted(lane, 0, CHUNK), Some(0..CHUNK));

        lane.on_delivered(RIVAL, Sequence(0));
        lane.advance(Sequence(WINDOW), |_| true);
        hoard(lane, 0);
        assert_eq!(granted(lane, 399, u64::MAX), None);
        assert!(granted(lane, 400, u64::MAX).is_some());

        lane.advance(Sequence(2 * WINDOW), |_| true);
        hoard(lane, 500);
        assert!(granted(lane, 500, u64::MAX).is_some());
    }

    #[test]
    fn a_relayer_that_has_yet_to_deliver_does_not_repeat_the_work_of_one_that_has() {
        let lane = &mut Lane::new(Sequence(0));
        lane.on_delivered(RIVAL, Sequence(0));
        lane.claim(Duration::ZERO, Sequence(u64::MAX), Some(RIVAL), 0);
        assert_eq!(granted(lane, 0, u64::MAX), Some(CHUNK..2 * CHUNK));
    }

    #[test]
    fn a_paused_lane_wants_nothing_until_it_resumes() {
        let (lane, range) = (&mut Lane::new(Sequence(0)), Sequence(0)..Sequence(9));
        lane.set_paused(true);
        assert_eq!((lane.room(&range), granted(lane, 0, 9)), (Room::Paused, None));
        lane.set_paused(false);
        assert_eq!((lane.room(&range), granted(lane, 0, 9)), (Room::Wanted, Some(0..9)));
    }

    #[test]
    fn an_overdue_chunk_goes_to_one_more_relayer_and_then_to_all() {
        let lane = &mut Lane::new(Sequence(0));
        let grants = [0, 399, 400, 499, 500, 500].map(|ms| granted(lane, ms, CHUNK).is_some());
        assert_eq!(grants, [true, false, true, false, true, true]);
    }

    #[test]
    fn a_hoarder_gains_no_time_by_claiming_one_message_more_each_time() {
        let lane = &mut Lane::new(Sequence(0));
        (1..=400).for_each(|ms| assert!(granted(lane, ms - 1, ms).is_some()));
        assert_eq!(granted(lane, 400, 400), Some(0..400));
    }

    #[test]
    fn a_replica_three_full_blocks_behind_takes_all_that_its_peer_grants() {
        let (mut ahead, behind) = (Lane::new(Sequence(27 * CHUNK)), Lane::new(Sequence(0)));
        let grants =
            std::iter::from_fn(|| ahead.claim(Duration::ZERO, Sequence(u64::MAX), LISTED, 0));
        let rooms = Vec::from_iter(grants.map(|chunk| behind.room(&chunk)));
        assert!(!rooms.is_empty() && rooms.iter().all(|room| *room == Room::Wanted));
    }
}
