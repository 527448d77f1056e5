//! The retransmission timer of one lane's bundles, which get no verdict: the cursor confirms them.
//!
//! A bundle goes to the destination's leader alone. If the cursor does not follow within twice the
//! usual time, the messages go to every replica, and so do later ones for a while. The other replicas
//! forward them to the leader, depose it if it ignores them, and have them when one of them takes over.

use std::{collections::VecDeque, time::Duration};

use crate::timing::TIMERS;
use tidewater_proof::Sequence;

#[derive(Debug, Default)]
pub(super) struct Retransmit {
    /// The end of each bundled delivery that the cursor has not passed, and when it was sent.
    unconfirmed: VecDeque<(Sequence, Duration)>,
    /// A moving average of the time from sending to confirmation.
    round_trip: Option<Duration>,
    broadcast_until: Duration,
    has_new_leader: bool,
}

impl Retransmit {
    pub fn on_sent(&mut self, now: Duration, end: Sequence) {
        self.unconfirmed.push_back((end, now));
    }

    pub fn on_new_leader(&mut self) {
        (self.has_new_leader, self.broadcast_until) = (true, Duration::ZERO);
    }

    /// Whether the messages from `cursor` on should be sent again now.
    pub fn is_due(&mut self, now: Duration, cursor: Sequence) -> bool {
        while let Some((_, sent)) = self.unconfirmed.pop_front_if(|(end, _)| *end <= cursor) {
            let sample = (now - sent).min(TIMERS.longest_bundle_round_trip);
            self.round_trip = Some(self.round_trip.map_or(sample, |mean| (7 * mean + sample) / 8));
        }
        let has_new_leader = std::mem::take(&mut self.has_new_leader);
        let timeout = self
            .round_trip
            .map_or(TIMERS.first_bundle_timeout, |mean| 2 * mean + TIMERS.bundle_timeout_slack);
        let Some(&(_, oldest)) = self.unconfirmed.front() else { return false };
        if !has_new_leader {
            if self.is_broadcasting(now) {
                self.unconfirmed.retain(|(_, sent)| now < *sent + TIMERS.longest_bundle_round_trip);
                return false;
            }
            if now < oldest + timeout {
                return false;
            }
            self.broadcast_until = now + TIMERS.broadcast_period;
        }
        self.unconfirmed.clear();
        true
    }

    pub fn is_broadcasting(&self, now: Duration) -> bool {
        now < self.broadcast_until
    }

    /// How long a confirmation usually takes. Zero until one has come.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }
}
