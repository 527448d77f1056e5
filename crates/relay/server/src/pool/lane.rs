//! One inbound lane's queue of verified deliveries, and the claims on its backlog.
//!
//! A delivery that moves the lane forward always finds room, and a claim delays its messages by at
//! most half a second, whatever relayers do. The queue applies nothing: when a block is executed,
//! the light client decides again whether each delivery is next.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewater_host::Body;
use tidewater_protocol::{
    Delivery, Digest, InclusionProver, MessageBatch, ProvenDelivery, Sequence, VerifyingKey,
};

use super::claims::{CHUNK, Claims};
use super::limits::{PENDING_WEIGHT, is_large, weight};

/// How far past the cursor chunks are granted.
const CLAIM_WINDOW: u64 = 48 * CHUNK;
/// How far past the cursor a delivery may begin. The replica that granted it may be a few blocks
/// ahead, and no relayer sends a chunk again because one replica dropped it.
const ACCEPT_WINDOW: u64 = 2 * CLAIM_WINDOW;
const MAX_DELIVERIES: usize = 256;
/// An overlap with applied messages that is not worth trimming, being about the size of a proof.
const SMALL_OVERLAP: usize = 1 << 10;
const MAX_BYTES: usize = 112 << 20;
/// When a lane holds more than this, only its first missing chunk is granted.
const LANE_BACKPRESSURE_BYTES: usize = 24 << 20;
/// That rule applies only when all lanes together hold more than this, so that a single lane can
/// keep the ledger busy.
const POOL_BACKPRESSURE_BYTES: usize = 56 << 20;

/// Whether the queue wants a delivery. It is decided by the range alone, before any cryptography.
#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    /// The queue would take the delivery.
    Wanted,
    /// All of its messages are applied.
    AlreadyApplied,
    /// A waiting delivery has all of its messages.
    AlreadyQueued,
    /// The lane is paused.
    Paused,
    /// It starts too far beyond the cursor, or the queue is full of nearer ones.
    NotYet {
        /// The first message that the queue lacks.
        awaited: Sequence,
    },
}

struct Queued {
    id: Digest,
    end: Sequence,
    /// The total fuel of its messages' calls.
    fuel: u64,
    proven: ProvenDelivery,
}

fn granted_fuel(body: &[u8]) -> u64 {
    Body::parse(body).map_or(0, |body| body.content.fuel().into())
}

/// One inbound lane's waiting deliveries and claims.
pub struct LaneQueue {
    cursor: Sequence,
    /// The deliveries by their first message. None contains another, so their ends are in order
    /// too.
    queued: BTreeMap<Sequence, Queued>,
    claims: Claims,
    is_paused: bool,
    /// The weight that may be proposed beyond the cursor, after a pause has cut a delivery short. It
    /// grows with what is applied, as in TCP's slow start. A captured source can pause its own lane
    /// after every message, and would otherwise have a whole delivery stored for each.
    window: Option<usize>,
}

impl LaneQueue {
    pub(crate) fn new(cursor: Sequence) -> Self {
        let (queued, claims) = Default::default();
        Self { cursor, queued, claims, is_paused: false, window: None }
    }

    /// Updates the window for a `batch` of an executed block, which moves the cursor to `cursor`. Call
    /// it after [`Self::set_paused`], and before [`Self::advance`].
    pub(crate) fn on_executed(&mut self, batch: &MessageBatch, cursor: Sequence) {
        if self.is_paused && batch.end() > cursor {
            self.window = Some(0);
        } else if let Some(window) = self.window.filter(|_| !self.is_paused) {
            let applied = weight(&batch.skip_to(self.cursor).split_at(cursor).0);
            self.window = Some(window + applied).filter(|window| *window < PENDING_WEIGHT);
        }
    }

    /// The end of the window, which holds at least one message.
    fn window_end(&self) -> Option<Sequence> {
        let (mut left, mut end) = (self.window? + SMALL_OVERLAP, self.cursor);
        while let Some(queued) = self.containing(end) {
            let rest = queued.proven.messages().skip_to(end);
            if weight(&rest) > left {
                let sizes = rest.iter().map(|(_, body)| size_of::<u32>() + body.len());
                let fits = |size| left.checked_sub(size).map(|rest| left = rest).is_some();
                end.0 += sizes.map(fits).take_while(|fits| *fits).count() as u64;
                break;
            }
            (left, end) = (left - weight(&rest), queued.end);
        }
        Some(end.max(self.cursor.next()))
    }

    /// Pauses or resumes the lane. A paused lane drops its deliveries, accepts none and grants no
    /// claims.
    pub(crate) fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
        if is_paused {
            self.queued.clear();
            self.claims = Default::default();
        }
    }

    pub(crate) fn cursor(&self) -> Sequence {
        self.cursor
    }

    pub(crate) fn get(&self, id: &Digest) -> Option<&ProvenDelivery> {
        self.queued.values().find(|queued| queued.id == *id).map(|queued| &queued.proven)
    }

    /// Returns the delivery that contains `cursor` and goes furthest.
    pub(crate) fn next(&self, cursor: Sequence) -> Option<&ProvenDelivery> {
        self.containing(cursor).map(|queued| &queued.proven)
    }

    /// Like [`Self::next`], for a block with `room` for fuel. Returns the delivery and its fuel.
    ///
    /// A delivery with too much fuel, or beyond the window, is trimmed to the part that fits. One that is mostly applied
    /// is trimmed too, because a source's budget counts only what a block applies, not what it
    /// stores.
    pub(crate) fn next_to_propose(&self, cursor: Sequence, room: u64) -> Option<(Delivery, u64)> {
        let queued = self.containing(cursor)?;
        let Delivery { certificate, batch } = queued.proven.delivery();
        let (applied, rest) = batch.messages.split_at(cursor);
        let rest = rest.split_at(self.window_end().unwrap_or(queued.end)).0;
        let fits = queued.fuel <= room && rest.end() == queued.end;
        if fits && weight(&applied) <= weight(&rest).max(SMALL_OVERLAP) {
            return Some((queued.proven.delivery().clone(), queued.fuel));
        }
        let sums = rest.iter().scan(0, |sum, (sequence, body)| {
            *sum += granted_fuel(body);
            Some((sequence.next(), *sum))
        });
        let (end, fuel) = sums.take_while(|(_, sum)| *sum <= room).last()?;
        let head = *certificate.checkpoint.lane(rest.lane().destination)?;
        let batch = InclusionProver::new(batch, head)?.prove_part(cursor..end)?;
        Some((Delivery { certificate: certificate.clone(), batch }, fuel))
    }

    /// An upper bound on the fuel of the messages that could be proposed from `cursor` on.
    pub(crate) fn fuel_from(&self, cursor: Sequence) -> u64 {
        let run = std::iter::successors(self.containing(cursor), |it| self.containing(it.end));
        run.map(|queued| queued.fuel).sum()
    }

    fn containing(&self, from: Sequence) -> Option<&Queued> {
        self.queued
            .range(..=from)
            .next_back()
            .map(|(_, queued)| queued)
            .filter(|queued| queued.end > from)
    }

    /// Returns the first message from `from` on that no waiting delivery has.
    fn first_missing(&self, mut from: Sequence) -> Sequence {
        while let Some(queued) = self.containing(from) {
            from = queued.end;
        }
        from
    }

    /// Decides whether a delivery of `range` is wanted. Only a single waiting delivery can make it
    /// redundant, never several together: otherwise a relayer that sends single messages could keep
    /// out those that send thousands.
    pub(crate) fn classify(&self, range: &Range<Sequence>) -> Admission {
        if range.end <= self.cursor {
            Admission::AlreadyApplied
        } else if self.is_paused {
            Admission::Paused
        } else if self.containing(range.start.max(self.cursor)).is_some_and(|h| h.end >= range.end)
        {
            Admission::AlreadyQueued
        } else if range.start.0 > self.cursor.0.saturating_add(ACCEPT_WINDOW) {
            Admission::NotYet { awaited: self.first_missing(self.cursor) }
        } else {
            Admission::Wanted
        }
    }

    /// Adds a delivery, and drops those that it contains. A full queue evicts by `victim`.
    pub fn insert(&mut self, proven: ProvenDelivery) -> Admission {
        let run = &proven.delivery().batch.messages;
        let (first, end) = (run.first(), run.end());
        let admission = self.classify(&(first..end));
        if admission != Admission::Wanted {
            return admission;
        }
        let cursor = self.cursor;
        self.queued.retain(|&start, queued| start.max(cursor) < first || queued.end > end);
        let fuel = run.iter().map(|(_, body)| granted_fuel(body)).sum();
        self.queued.insert(first, Queued { id: proven.delivery().id(), end, fuel, proven });
        while let Some(victim) = self.victim() {
            self.queued.remove(&victim);
        }
        match self.queued.contains_key(&first) {
            true => Admission::Wanted,
            false if self.first_missing(first.max(cursor)) >= end => Admission::AlreadyQueued,
            false => Admission::NotYet { awaited: self.first_missing(cursor) },
        }
    }

    /// If the queue is over a limit, returns the first message of the delivery to evict.
    ///
    /// Anybody can make valid deliveries, so neither copies nor small ones may displace a chunk. The
    /// first to go is one that its neighbours cover, which loses no message. Next, if places are short,
    /// is the furthest small one, unless it is the nearest of all. Otherwise it is the furthest.
    fn victim(&self) -> Option<Sequence> {
        let lacks_places = self.queued.len() > MAX_DELIVERIES;
        if !lacks_places && self.bytes() <= MAX_BYTES {
            return None;
        }
        let ends_before = [self.cursor].into_iter().chain(self.queued.values().map(|it| it.end));
        let starts = self.queued.keys().zip(self.queued.keys().skip(1));
        let covered = starts.zip(ends_before).filter(|((_, next), end)| *next <= end).last();
        let small = || {
            let mut later = self.queued.iter().skip(1).filter(|_| lacks_places);
            later.rfind(|(_, it)| !is_large(it.proven.delivery())).map(|(first, _)| first)
        };
        covered.map(|((first, _), _)| first).or_else(small).or(self.queued.keys().last()).copied()
    }

    /// The size of the messages that it holds.
    pub(crate) fn bytes(&self) -> usize {
        self.queued
            .values()
            .map(|queued| queued.proven.delivery().batch.messages.packed().len())
            .sum()
    }

    /// Moves the cursor after an executed block. A delivery that was next and was tried, but did
    /// not move the cursor, is invalid and is dropped. One of which only a part was proposed stays.
    pub(crate) fn advance(&mut self, cursor: Sequence, was_tried: impl Fn(&Delivery) -> bool) {
        let is_stuck = std::mem::replace(&mut self.cursor, cursor) == cursor;
        self.queued.retain(|&first, queued| {
            queued.end > cursor
                && !(is_stuck && first <= cursor && was_tried(queued.proven.delivery()))
        });
        self.claims.advance(cursor);
    }

    /// Grants the next messages to a relayer that can prove the lane up to `size`. `relayer` is its
    /// key, if it is listed. `pool_bytes` is what all lanes hold together.
    pub(crate) fn claim(
        &mut self,
        now: Duration,
        size: Sequence,
        max_messages: Option<u64>,
        relayer: Option<VerifyingKey>,
        pool_bytes: usize,
    ) -> Option<Range<Sequence>> {
        if self.is_paused {
            return None;
        }
        let is_full =
            self.bytes() > LANE_BACKPRESSURE_BYTES && pool_bytes > POOL_BACKPRESSURE_BYTES;
        let horizon = size.0.min(self.cursor.0.saturating_add(CLAIM_WINDOW) / CHUNK * CHUNK);
        let missing = (self.cursor.0 / CHUNK..horizon.div_ceil(CHUNK)).filter_map(|chunk| {
            let first = self.first_missing(Sequence(chunk * CHUNK).max(self.cursor));
            let end = Sequence(horizon.min((chunk + 1) * CHUNK));
            (first < end).then_some(first..end)
        });
        let missing = Vec::from_iter(missing.take(if is_full { 1 } else { usize::MAX }));
        self.claims.grant(now, relayer, self.cursor, &missing, max_messages)
    }

    /// Notes that a listed relayer's large delivery, starting at `first`, was accepted. That raises
    /// the relayer's rank, unless the delivery leaves a gap before it in its chunk.
    pub(crate) fn on_delivered(&mut self, relayer: VerifyingKey, first: Sequence) {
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

    fn granted(lane: &mut LaneQueue, now_ms: u64, size: u64) -> Option<Range<u64>> {
        let range = lane.claim(Duration::from_millis(now_ms), Sequence(size), None, LISTED, 0)?;
        Some(range.start.0..range.end.0)
    }

    #[test]
    fn what_a_lane_gains_within_a_claimed_chunk_is_granted_at_once() {
        let lane = &mut LaneQueue::new(Sequence(0));
        assert_eq!(granted(lane, 0, 3000), Some(0..3000));
        assert_eq!(granted(lane, 80, 6000), Some(3000..6000));
        assert_eq!(granted(lane, 80, 6000), None);
        lane.advance(Sequence(6000), |_| true);
        assert_eq!(granted(lane, 900, 8000), Some(6000..8000));
        assert_eq!(granted(lane, 900, 8000), None);
    }

    #[test]
    fn an_unlisted_relayers_claims_do_not_delay_a_listed_relayer() {
        let lane = &mut LaneQueue::new(Sequence(0));
        while lane.claim(Duration::ZERO, Sequence(u64::MAX), None, None, 0).is_some() {}
        assert_eq!(granted(lane, 0, 3000), Some(0..3000));
    }

    #[test]
    fn only_a_rival_that_has_delivered_delays_a_relayer_that_has_and_only_once() {
        let claim_all = |lane: &mut LaneQueue, now_ms| {
            let now = Duration::from_millis(now_ms);
            (0..CLAIM_WINDOW / CHUNK)
                .for_each(|_| _ = lane.claim(now, Sequence(u64::MAX), None, Some(RIVAL), 0));
        };
        let lane = &mut LaneQueue::new(Sequence(0));
        lane.on_delivered(LISTED.unwrap(), Sequence(0));
        // Its delivery skips the message that is awaited.
        lane.on_delivered(RIVAL, Sequence(1));
        claim_all(lane, 0);
        assert_eq!(granted(lane, 0, CHUNK), Some(0..CHUNK));

        lane.on_delivered(RIVAL, Sequence(0));
        lane.advance(Sequence(CLAIM_WINDOW), |_| true);
        claim_all(lane, 0);
        assert_eq!(granted(lane, 399, u64::MAX), None);
        assert!(granted(lane, 400, u64::MAX).is_some());

        lane.advance(Sequence(2 * CLAIM_WINDOW), |_| true);
        claim_all(lane, 500);
        assert!(granted(lane, 500, u64::MAX).is_some());
    }

    #[test]
    fn a_relayer_that_has_yet_to_deliver_does_not_repeat_the_work_of_one_that_has() {
        let lane = &mut LaneQueue::new(Sequence(0));
        lane.on_delivered(RIVAL, Sequence(0));
        lane.claim(Duration::ZERO, Sequence(u64::MAX), None, Some(RIVAL), 0);
        assert_eq!(granted(lane, 0, u64::MAX), Some(CHUNK..2 * CHUNK));
    }

    #[test]
    fn relayers_that_claim_less_than_a_chunk_are_granted_consecutive_parts_of_it() {
        let lane = &mut LaneQueue::new(Sequence(0));
        let parts = [100, 0, 300].map(|most| {
            let part = lane.claim(Duration::ZERO, Sequence(u64::MAX), Some(most), LISTED, 0);
            part.map(|part| part.start.0..part.end.0)
        });
        assert_eq!(parts, [Some(0..100), Some(100..101), Some(101..401)]);
        assert_eq!(granted(lane, 0, u64::MAX), Some(401..CHUNK));
    }

    #[test]
    fn a_paused_lane_wants_nothing_until_it_resumes() {
        let (lane, range) = (&mut LaneQueue::new(Sequence(0)), Sequence(0)..Sequence(9));
        lane.set_paused(true);
        assert_eq!((lane.classify(&range), granted(lane, 0, 9)), (Admission::Paused, None));
        lane.set_paused(false);
        assert_eq!((lane.classify(&range), granted(lane, 0, 9)), (Admission::Wanted, Some(0..9)));
    }

    #[test]
    fn an_overdue_chunk_goes_to_one_more_relayer_and_then_to_all() {
        let lane = &mut LaneQueue::new(Sequence(0));
        let grants = [0, 399, 400, 499, 500, 500].map(|ms| granted(lane, ms, CHUNK).is_some());
        assert_eq!(grants, [true, false, true, false, true, true]);
    }

    #[test]
    fn a_relayer_gains_no_time_by_claiming_one_message_more_each_time() {
        let lane = &mut LaneQueue::new(Sequence(0));
        (1..=400).for_each(|ms| assert!(granted(lane, ms - 1, ms).is_some()));
        assert_eq!(granted(lane, 400, 400), Some(0..400));
    }

    #[test]
    fn a_replica_three_full_blocks_behind_takes_all_that_its_peer_grants() {
        let (mut ahead, behind) =
            (LaneQueue::new(Sequence(27 * CHUNK)), LaneQueue::new(Sequence(0)));
        let grants =
            std::iter::from_fn(|| ahead.claim(Duration::ZERO, Sequence(u64::MAX), None, LISTED, 0));
        let admissions = Vec::from_iter(grants.map(|chunk| behind.classify(&chunk)));
        assert!(!admissions.is_empty() && admissions.iter().all(|room| *room == Admission::Wanted));
    }
}
