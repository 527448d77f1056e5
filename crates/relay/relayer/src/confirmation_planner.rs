//! Decides when one ledger is brought a confirmation from each of its peers (protocol.md, section 7,
//! "Confirmation").
//!
//! It works from the ledger's own reports, so it knows only the peers with unconfirmed messages, and
//! counts other relayers' confirmations as its own. A confirmation that the ledger awaits is due at
//! once. The others take turns at a fixed rate, oldest first, so their cost does not grow with the
//! number of peers.

use std::{collections::BTreeMap, time::Duration};

use tidewater_connector::InboundLane;
use tidewater_protocol::LedgerId;

use crate::timing::{TIMERS, turn_spacing};

/// After an answer, the next turn waits this many times as long as the answer took.
const PAUSE_FACTOR: u32 = 2;

#[derive(Debug)]
struct Unconfirmed {
    report: InboundLane,
    /// The time of the last confirmation or attempt, or else of the first unconfirmed message.
    since: Duration,
}

/// Plans the confirmations for one ledger. Pass it that ledger's reports, then [`poll`](Self::poll) it.
#[derive(Debug)]
pub struct ConfirmationPlanner {
    peers: BTreeMap<LedgerId, Unconfirmed>,
    spacing: Duration,
    next_turn: Duration,
}

impl ConfirmationPlanner {
    /// Creates a planner for a network of so many `ledgers`.
    pub fn new(ledgers: usize) -> Self {
        let spacing = turn_spacing(TIMERS.confirmation_spacing, ledgers);
        Self { peers: BTreeMap::new(), spacing, next_turn: Duration::ZERO }
    }

    /// Handles the ledger's report on its lanes with one peer.
    pub fn on_inbound(&mut self, now: Duration, report: InboundLane) {
        let is_confirmed =
            report.confirmed >= report.cursor.0 && report.confirmed_sent >= report.acknowledged;
        // Only a confirmation closes a lane that is closing.
        if (is_confirmed && !report.closing) || report.is_stopped() {
            self.peers.remove(&report.source);
            return;
        }
        let peer = self.peers.entry(report.source).or_insert(Unconfirmed { report, since: now });
        let before = std::mem::replace(&mut peer.report, report);
        // Anybody can confirm a single message, so only a confirmation of most of them ends the wait.
        let open = |it: &InboundLane| {
            [
                before.cursor.0.saturating_sub(it.confirmed),
                before.acknowledged.saturating_sub(it.confirmed_sent),
            ]
        };
        if open(&report).into_iter().zip(open(&before)).all(|(left, of)| left <= of / 2) {
            peer.since = now;
        }
    }

    /// Records how long the ledger `took` to answer a confirmation. A slow one gets fewer turns.
    pub fn on_answered(&mut self, now: Duration, took: Duration) {
        self.next_turn = self.next_turn.max(now + took * PAUSE_FACTOR);
    }

    /// Whether every lane is confirmed, so that no poll is needed before the next report.
    pub fn is_idle(&self) -> bool {
        self.peers.is_empty()
    }

    /// Returns the last report on each peer whose confirmation is due.
    pub fn poll(&mut self, now: Duration) -> Vec<InboundLane> {
        let mut due = Vec::new();
        let mut take = |peer: &mut Unconfirmed| {
            peer.since = now;
            due.push(peer.report);
        };
        self.peers.values_mut().filter(|it| it.report.awaits_confirmation).for_each(&mut take);
        // Turns that fall between two polls are made up for, and no older ones.
        self.next_turn =
            self.next_turn.max(now.saturating_sub(TIMERS.shortest_confirmation_interval));
        // Each peer waits for a whole round, so that several relayers together bring no more than one.
        let round = TIMERS.confirmation_interval.max(self.spacing * self.peers.len() as u32);
        while self.next_turn <= now
            && let Some(oldest) = self.peers.values_mut().min_by_key(|it| it.since)
            && oldest.since + round <= now
        {
            self.next_turn += self.spacing;
            take(oldest);
        }
        due
    }
}
