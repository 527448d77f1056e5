//! What a session knows of one replica as a way into its ledger: what it has been given, and
//! whether that tends to become final.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tidewater_proof::Digest;

/// The most bytes that may await their block through one replica.
const WINDOW: usize = 16 << 20;
/// How long a replica that said "try later" is left alone.
const PAUSE: Duration = Duration::from_millis(50);
/// For how long after that it is given only a little more with each round.
const CAUTION: Duration = Duration::from_secs(3);
/// How long a replica that swallowed transactions is passed over.
const SHUN: Duration = Duration::from_secs(5);

/// One transaction's way into a final block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trip {
    pub sent: Instant,
    pub took: Duration,
}

pub struct Link {
    pub is_up: bool,
    pub is_far: bool,
    /// Each sending, oldest first. One whose transaction has since ended or moved is stale.
    pub sendings: VecDeque<(Instant, Digest)>,
    /// Of those that became final through it, the one that was sent last.
    pub newest_trip: Option<Trip>,
    pub probed: Option<Instant>,
    /// It turned the last probe away as the others did, which says nothing of what else it holds.
    pub was_probed_in_vain: bool,
    pub in_flight: usize,
    window: usize,
    paused_until: Option<Instant>,
    shunned_until: Option<Instant>,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            is_up: false,
            is_far: false,
            sendings: VecDeque::new(),
            newest_trip: None,
            probed: None,
            was_probed_in_vain: false,
            in_flight: 0,
            window: WINDOW,
            paused_until: None,
            shunned_until: None,
        }
    }
}

impl Link {
    pub fn has_room(&self, now: Instant) -> bool {
        self.is_up && self.in_flight < self.window && self.paused_until <= Some(now)
    }

    pub fn is_shunned(&self, now: Instant) -> bool {
        self.shunned_until > Some(now)
    }

    pub fn on_final(&mut self, trip: Trip, size: usize) {
        self.newest_trip = self.newest_trip.max(Some(trip));
        // Doubling with each round would overshoot at once, and half of all sendings be turned back.
        let is_cautious = self.paused_until.is_some_and(|until| trip.sent < until + CAUTION);
        self.window = (self.window + if is_cautious { size / 8 } else { size }).min(WINDOW);
    }

    pub fn on_overload(&mut self, now: Instant) {
        if self.paused_until <= Some(now) {
            self.paused_until = Some(now + PAUSE);
            self.window = (self.window.min(self.in_flight) / 2).max(1);
        }
    }

    /// It starts again with one transaction at a time, so a replica that still censors costs little.
    pub fn shun(&mut self, now: Instant) {
        self.shunned_until = Some(now + SHUN);
        self.window = 1;
    }
}
