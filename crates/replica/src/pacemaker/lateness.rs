//! Finds the replicas that are too slow to lead, with a leaky bucket of lateness for each.
//!
//! A replica is late while it owes a header signature that a quorum gave a while ago. The leader is
//! also late while its next block is past due and none of its blocks is in progress here. A bucket
//! fills for as long as its replica is late, and otherwise drains slowly. So one long delay fills it,
//! and so do many short ones.
//!
//! Both measures are relative: a ledger that is slow as a whole, or far apart, blames nobody.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_proof::{Height, faults};

use crate::timing::Timing;

/// How many blocks' times are remembered.
const BLOCKS: usize = 64;
/// The allowance for each millisecond by which blocks take longer than on a ledger without congestion.
const CONGESTION_FACTOR: u32 = 4;

#[derive(Clone, Copy, Default)]
struct Record {
    /// The newest header that it claims to have signed.
    signed: Height,
    bucket: Duration,
}

pub struct Lateness {
    timing: Timing,
    me: usize,
    replicas: Vec<Record>,
    /// The current leader's proposals that are not sealed yet, and when each arrived.
    proposed: VecDeque<(Height, Duration)>,
    /// The newest heights that were sealed by the peers' signatures, and when.
    sealed: VecDeque<(Height, Duration)>,
    /// The leader, and when its next block should arrive. `None` if that cannot be told.
    due: Option<(usize, Duration)>,
    /// How long blocks have lately taken here, without the network's round trips.
    block_time: Duration,
    round_trip: Duration,
    /// What the tolerance is multiplied by.
    factor: u32,
    updated: Duration,
}

impl Lateness {
    pub fn new(timing: Timing, me: u16, replicas: usize) -> Self {
        Self {
            timing,
            me: me.into(),
            replicas: vec![Record::default(); replicas],
            proposed: VecDeque::new(),
            sealed: VecDeque::new(),
            due: None,
            block_time: Duration::ZERO,
            round_trip: Duration::ZERO,
            factor: 1,
            updated: Duration::ZERO,
        }
    }

    pub fn on_new_term(&mut self, now: Duration) {
        self.advance(now);
        self.proposed.clear();
        self.due = None;
    }

    pub fn on_proposal(&mut self, height: Height, now: Duration) {
        self.advance(now);
        if self.proposed.len() < BLOCKS {
            self.proposed.push_back((height, now));
        }
    }

    /// A block is sealed, and `leader` owes the next by `due`.
    pub fn on_sealed(&mut self, height: Height, leader: u16, due: Duration, now: Duration) {
        self.advance(now);
        // Only a block that we saw proposed shows that we keep up, and that this leader has begun.
        self.due = None;
        while let Some((_, arrived)) = self.proposed.pop_front_if(|(it, _)| *it <= height) {
            let taken = now.saturating_sub(arrived + 2 * self.round_trip);
            self.block_time = taken.max(self.block_time * 7 / 8);
            self.due = Some((leader.into(), due));
        }
        // We never hear our own signature. If more than f peers' are missing too, the proof came
        // from the disk or in catching up, and shows nothing.
        let missing = self.replicas.iter().filter(|replica| replica.signed < height).count();
        if missing <= 1 + faults(self.replicas.len()) {
            self.sealed.push_back((height, now));
            self.sealed.drain(..self.sealed.len().saturating_sub(BLOCKS));
        }
    }

    pub fn on_signature(&mut self, peer: u16, height: Height, now: Duration) {
        self.advance(now);
        let signed = &mut self.replicas[usize::from(peer)].signed;
        *signed = height.max(*signed);
    }

    /// Brings the buckets up to `now`, and sets the tolerance from then on.
    pub fn update(&mut self, round_trip: Duration, factor: u32, now: Duration) {
        self.advance(now);
        (self.round_trip, self.factor) = (round_trip, factor);
    }

    /// What to add to every wait for the leader while blocks are slow. A congested ledger's times vary
    /// widely, and whoever leads it has the most work, so another leader would do no better.
    pub fn congestion_allowance(&self) -> Duration {
        let excess =
            self.block_time.saturating_sub(Duration::from_millis(self.timing.congestion_ms));
        (CONGESTION_FACTOR * excess).min(self.timing.longest_allowance)
    }

    /// Whether the replica's bucket was full at the last event.
    pub fn is_slow(&self, replica: u16) -> bool {
        self.replicas[usize::from(replica)].bucket >= self.timing.lateness_limit
    }

    /// The earliest that the replica can turn out to be slow, unless a new proposal arrives.
    pub fn slow_at(&self, replica: u16) -> Option<Duration> {
        let replica = usize::from(replica);
        let when_sealed = (!self.proposed.is_empty()).then(|| self.updated + self.tolerance());
        let late = self.late_from(replica).into_iter().chain(when_sealed).min()?;
        let room = self.timing.lateness_limit - self.replicas[replica].bucket;
        (replica != self.me).then(|| late.max(self.updated) + room)
    }

    fn tolerance(&self) -> Duration {
        (self.timing.lag_tolerance * self.factor).max(self.block_time)
            + self.round_trip / 2
            + self.congestion_allowance()
    }

    /// From when on the replica is late, if nothing more is heard from it.
    fn late_from(&self, replica: usize) -> Option<Duration> {
        let signed = self.replicas[replica].signed;
        let unsigned = self.sealed.get(self.sealed.partition_point(|(it, _)| *it <= signed));
        let block = self.due.filter(|(leader, _)| *leader == replica && self.proposed.is_empty());
        let owed = unsigned.map(|it| it.1).into_iter().chain(block.map(|it| it.1)).min()?;
        (replica != self.me).then(|| owed + self.tolerance())
    }

    fn advance(&mut self, now: Duration) {
        let Timing { lateness_limit, lateness_drain, .. } = self.timing;
        let (since, now) = (self.updated, now.max(self.updated));
        for replica in 0..self.replicas.len() {
            let late_from = self.late_from(replica).map_or(now, |it| it.clamp(since, now));
            let bucket = &mut self.replicas[replica].bucket;
            let drained = bucket.saturating_sub((late_from - since) / lateness_drain);
            *bucket = (drained + (now - late_from)).min(lateness_limit);
        }
        self.updated = now;
    }
}
