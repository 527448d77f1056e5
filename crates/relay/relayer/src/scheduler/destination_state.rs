//! What the lanes into one destination share: its reports, its backpressure, and the turns for their
//! acknowledgements.
//!
//! While the destination is unreachable, or is slow to answer a probe, its lanes are *parked*: they
//! upload nothing, and no timer of theirs runs. Afterwards each sends all that it has gained as one
//! delivery. So a destination that is behind gets fewer and larger deliveries.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound,
    time::Duration,
};

use tidewater_connector::InboundLane;
use tidewater_protocol::{Lane, LedgerId};

use super::lane_state::LaneState;
use crate::timing::{TIMERS, turn_spacing};

#[derive(Debug, Default)]
pub(super) struct DestinationState {
    /// Whether it gets every acknowledgement at once.
    pub is_prompt: bool,
    /// Whether it is an EVM chain, whose messages only its couriers deliver.
    pub has_couriers: bool,
    /// Its last report on each inbound lane, by source.
    pub reports: Vec<Option<InboundLane>>,
    /// By source, the lanes that have ever had work.
    pub lanes: BTreeMap<LedgerId, Box<LaneState>>,
    /// Its time in Unix milliseconds, and when that was reported.
    pub time: Option<(u64, Duration)>,
    pub is_unreachable: bool,
    /// When each open probe was sent, oldest first.
    pub probes: VecDeque<Duration>,
    pub parked: BTreeSet<LedgerId>,
    /// The sources whose acknowledgements wait for a turn.
    pub awaiting_turn: BTreeSet<LedgerId>,
    last_turn: Option<(LedgerId, Duration)>,
}

impl DestinationState {
    pub fn new(ledgers: usize, is_prompt: bool, has_couriers: bool) -> Self {
        Self { is_prompt, has_couriers, reports: vec![None; ledgers], ..Self::default() }
    }

    /// The state of one of its inbound lanes, which is created on first use.
    pub fn lane(&mut self, lane: Lane) -> &mut LaneState {
        let report = self.reports[lane.source.index()];
        let new = || Box::new(LaneState::new(lane, report, self.is_prompt, self.has_couriers));
        self.lanes.entry(lane.source).or_insert_with(new)
    }

    /// Its time now, as far as it has reported it.
    pub fn time_ms(&self, now: Duration) -> u64 {
        self.time.map_or(u64::MAX, |(time_ms, at)| {
            time_ms.saturating_add(now.saturating_sub(at).as_millis() as u64)
        })
    }

    /// Whether uploads would only be lost, or lengthen a queue.
    pub fn is_blocked(&self, now: Duration) -> bool {
        self.is_unreachable || self.probes.front().is_some_and(|at| *at + TIMERS.late_probe <= now)
    }

    /// Returns the source whose turn has come, in round-robin order.
    pub fn next_turn(&mut self, now: Duration) -> Option<LedgerId> {
        let first = self.awaiting_turn.first()?;
        let spacing = turn_spacing(TIMERS.acknowledgement_spacing, self.reports.len());
        if self.is_blocked(now) || self.last_turn.is_some_and(|(_, at)| now < at + spacing) {
            return None;
        }
        let after = self.last_turn.map_or(Bound::Unbounded, |(last, _)| Bound::Excluded(last));
        let next = *self.awaiting_turn.range((after, Bound::Unbounded)).next().unwrap_or(first);
        self.last_turn = Some((next, now));
        self.awaiting_turn.take(&next)
    }
}
