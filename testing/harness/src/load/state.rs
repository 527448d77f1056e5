//! What a load's sending thread and its listener share: the counts, and the record if one is kept.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ledger_client::{Event, Events};
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::MessageError;
use tidewater_protocol::{Height, Lane, LedgerId};
use tokio::sync::mpsc;

use super::{Composed, Recorder, polls::Polls};
use crate::{record::TransactionOutcome, scenario::Scenario, stats::Times};

/// How far a load has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// Transactions sent, valid or not. Second copies are not counted.
    pub transactions: u64,
    /// The valid ones.
    pub valid: u64,
    /// Those that were accepted, rejected or found invalid.
    pub answered: u64,
    /// Messages in the valid transactions.
    pub messages: u64,
    /// Transactions that their source told "try later", and that were dropped.
    pub given_up: u64,
    /// Those that the load's own client had no room for, and that were dropped.
    pub not_sent: u64,
    /// Messages that are final on their source.
    pub accepted: u64,
    /// Messages with a receipt.
    pub applied: u64,
    /// Those among them that the destination refused.
    pub refused: u64,
    /// How often the client chose to send a transaction again.
    pub resent: u64,
    /// Extra status queries that were due.
    pub polls: u64,
    /// Those that were answered.
    pub polls_answered: u64,
    /// Whether the last transaction has left.
    #[serde(skip)]
    pub all_sent: bool,
    /// How many receipts each lane owes.
    #[serde(skip)]
    pub awaited: BTreeMap<Lane, u64>,
    /// By ledger, the newest block in which the load learnt an outcome.
    #[serde(skip)]
    pub heights: BTreeMap<LedgerId, Height>,
}

impl Progress {
    /// Adds the counts of another share.
    pub fn add(&mut self, other: &Self) {
        self.transactions += other.transactions;
        self.valid += other.valid;
        self.answered += other.answered;
        self.messages += other.messages;
        self.given_up += other.given_up;
        self.not_sent += other.not_sent;
        self.accepted += other.accepted;
        self.applied += other.applied;
        self.refused += other.refused;
        self.resent += other.resent;
        self.polls += other.polls;
        self.polls_answered += other.polls_answered;
    }

    /// Whether every transaction has been sent and answered.
    pub fn all_answered(&self) -> bool {
        self.all_sent && self.answered >= self.transactions
    }
}

impl std::fmt::Display for Progress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} sent, {} final, {} applied", self.messages, self.accepted, self.applied)
    }
}

#[derive(Default)]
pub(super) struct State {
    pub(super) recorder: Option<Recorder>,
    pub(super) progress: Progress,
    pub(super) lateness: Times,
    pub(super) stopped: bool,
    /// For each phase that is over, the first tag beyond it.
    pub(super) phase_ends: Vec<u64>,
}

impl State {
    /// The tag under which to send `composed`, unless the load was stopped.
    pub(super) fn sending(&mut self, composed: &Composed, late: Duration) -> Option<u64> {
        if self.stopped {
            return None;
        }
        self.lateness.add(0, late.as_micros() as u64);
        let tag = self.progress.transactions;
        self.phase_ends.resize(composed.draft.phase, tag);
        self.progress.transactions += 1;
        self.progress.valid += u64::from(composed.draft.intent == crate::record::Intent::Valid);
        self.progress.messages += composed.messages.len() as u64;
        Some(self.recorder.as_mut().map_or(tag, |recorder| recorder.sending(composed)))
    }

    /// The session had no credit for a transaction.
    pub(super) fn not_sent(&mut self, tag: u64) {
        self.progress.answered += 1;
        self.progress.not_sent += 1;
        if let Some(recorder) = &mut self.recorder {
            recorder.not_sent(tag);
        }
    }

    /// A database answered a transaction. If it committed, its messages are on these `lanes`.
    pub(super) fn sql_answered(
        &mut self,
        tag: u64,
        outcome: TransactionOutcome,
        lanes: &[Lane],
        now_us: u64,
    ) {
        self.progress.answered += 1;
        self.progress.given_up += u64::from(outcome == TransactionOutcome::GivenUp);
        self.progress.accepted += lanes.len() as u64;
        lanes.iter().for_each(|&lane| *self.progress.awaited.entry(lane).or_default() += 1);
        if let Some(recorder) = &mut self.recorder {
            recorder.sql_answered(tag, outcome, now_us);
        }
    }

    /// A database shows the outcome of a `message`, which is a transaction's tag and a place in it.
    pub(super) fn sql_receipt(
        &mut self,
        message: (u64, usize),
        lane: Lane,
        refusal: Option<MessageError>,
        now_us: u64,
    ) {
        self.progress.applied += 1;
        self.progress.refused += u64::from(refusal.is_some());
        *self.progress.awaited.entry(lane).or_default() -= 1;
        if let Some(recorder) = &mut self.recorder {
            recorder.sql_receipt(message, refusal, now_us);
        }
    }

    fn told(&mut self, event: &Event, now_us: u64) {
        if let Some(recorder) = &mut self.recorder {
            recorder.told(event, now_us);
        }
        let progress = &mut self.progress;
        if let Event::Accepted { ledger, height, .. }
        | Event::Receipts { lane: Lane { destination: ledger, .. }, height, .. } = *event
        {
            let newest = progress.heights.entry(ledger).or_default();
            *newest = height.max(*newest);
        }
        match event {
            Event::Accepted { messages, .. } => {
                progress.answered += 1;
                progress.accepted += messages.len() as u64;
                for message in messages {
                    *progress.awaited.entry(message.lane).or_default() += 1;
                }
            }
            Event::Declined { reason: Declined::TryLater, .. } => {
                progress.answered += 1;
                progress.given_up += 1;
            }
            Event::Failed { .. } | Event::Declined { .. } | Event::TooOld { .. } => {
                progress.answered += 1
            }
            Event::Deferred { .. } | Event::Unreadable { .. } => {}
            Event::Displaced(id) | Event::ReceiptTooOld(id) => {
                let awaited = progress.awaited.entry(id.lane).or_default();
                *awaited = awaited.saturating_sub(1);
            }
            Event::Receipts { lane, sequences, refusals, .. } => {
                let count = sequences.end.0 - sequences.start.0;
                progress.applied += count;
                progress.refused += refusals.len() as u64;
                let awaited = progress.awaited.entry(*lane).or_default();
                *awaited = awaited.saturating_sub(count);
            }
        }
    }
}

/// Takes in all that the session says. `start` is the first phase's, on both clocks.
pub(super) async fn listen(
    mut events: mpsc::Receiver<Events>,
    state: Arc<Mutex<State>>,
    (start, start_us): (Instant, u64),
    mut polls: Polls,
    scenario: Scenario,
) {
    while let Some(Events { at, events }) = events.recv().await {
        let now_us = start_us + at.saturating_duration_since(start).as_micros() as u64;
        let phase_ends = state.lock().phase_ends.clone();
        for event in &events {
            if let Event::Accepted { tag, messages, .. } = event {
                let phase = &scenario.phases[phase_ends.partition_point(|end| end <= tag)];
                messages.iter().for_each(|&message| polls.ask(message, phase.traffic.polls));
            }
        }
        // The sending thread needs the lock too, so it is never held for long.
        for events in events.chunks(64) {
            let mut state = state.lock();
            events.iter().for_each(|event| state.told(event, now_us));
            state.progress.polls += std::mem::take(&mut polls.asked);
            state.progress.polls_answered += polls.answered.swap(0, Relaxed);
        }
    }
}
