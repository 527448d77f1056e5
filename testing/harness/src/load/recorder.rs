//! Keeps a load's [`Record`] as transactions leave and answers come. It reads no clock.

use std::{collections::HashMap, ops::Range};

use tidewater_ledger_client::Event;
use tidewater_ledger_rpc::pb::Declined;
use tidewater_ledger_state::{ExecutionError, MessageError};
use tidewater_protocol::{Height, Lane, LedgerId, MessageId, Sequence};

use super::Composed;
use crate::{
    record::{Record, TransactionOutcome, TransactionRecord, UNKNOWN_HEIGHT},
    stats::{Distribution, Times},
};

const PAGE: u64 = 1024;
const MAX_SURPRISES: usize = 100;

/// A record in the making.
pub struct Recorder {
    record: Record,
    /// Which transaction and message await each receipt, by pages of a lane's sequence numbers.
    awaiting: HashMap<(Lane, u64), Page>,
    answers: Times,
    /// By tag, whether the load chose to give up on "try later". Only then does the audit excuse it.
    may_give_up: Vec<bool>,
}

struct Page {
    places: Vec<Option<(u32, u32)>>,
    taken: usize,
}

impl Recorder {
    /// Goes on from `record`.
    pub fn new(record: Record) -> Self {
        let may_give_up = vec![false; record.transactions.len()];
        Self { record, awaiting: HashMap::new(), answers: Times::default(), may_give_up }
    }

    /// Notes a transaction that is about to be sent, and returns the tag to send it under.
    pub fn sending(&mut self, composed: &Composed) -> u64 {
        let record = &mut self.record;
        record.transactions.push(TransactionRecord {
            id: composed.id,
            due_us: record.start_us + composed.draft.due.as_micros() as u64,
            first_message: u32::try_from(record.messages.len()).expect("memory ends long before"),
            messages: composed.messages.len() as u32,
            height: 0,
            source: LedgerId(composed.draft.source),
            intent: composed.draft.intent,
            answer: TransactionOutcome::Nothing,
        });
        record.messages.extend_from_slice(&composed.messages);
        self.may_give_up.push(composed.draft.gives_up);
        record.transactions.len() as u64 - 1
    }

    /// Notes what the client learned at `now_us`.
    pub fn told(&mut self, event: &Event, now_us: u64) {
        if let Some(tag) = event.tag() {
            self.time_answer(tag, now_us);
        }
        match event {
            Event::Accepted { tag, height, messages, .. } => {
                self.answered(*tag, TransactionOutcome::Accepted, *height);
                self.named(*tag, messages);
            }
            Event::Failed { tag, height, reason: ExecutionError::LaneFull { .. }, .. } => {
                self.answered(*tag, TransactionOutcome::LaneFull, *height);
            }
            Event::Failed { tag, height, .. } => {
                self.answered(*tag, TransactionOutcome::Rejected, *height)
            }
            Event::Declined { tag, reason: Declined::TryLater, .. }
                if self.may_give_up.get(*tag as usize) == Some(&true) =>
            {
                self.answered(*tag, TransactionOutcome::GivenUp, Height(0));
            }
            Event::Declined { tag, .. } => {
                self.answered(*tag, TransactionOutcome::TurnedAway, Height(0))
            }
            Event::Deferred { .. } | Event::Unreadable { .. } => {}
            Event::TooOld { tag, .. } => self.answered(*tag, TransactionOutcome::TooOld, Height(0)),
            // The audit finds that the message has no receipt, and judges whether it should.
            Event::Displaced(id) | Event::ReceiptTooOld(id) => {
                self.stop_awaiting(id.lane, id.sequence);
            }
            // The audit finds a hold in the ledger's own entries, and fails the run for it.
            Event::Receipts { lane, sequences, height, refusals, .. } => {
                self.receipts(*lane, sequences, *height, refusals, now_us);
            }
        }
    }

    /// Notes that the client would not take a transaction. That is no answer of its source, so it is not timed.
    pub fn not_sent(&mut self, tag: u64) {
        self.answered(tag, TransactionOutcome::NotSent, Height(0));
    }

    /// Notes a database's answer, which has no height and no sequence numbers.
    pub fn sql_answered(&mut self, tag: u64, outcome: TransactionOutcome, now_us: u64) {
        self.time_answer(tag, now_us);
        self.answered(tag, outcome, Height(0));
    }

    /// Notes the outcome that a database shows for a transaction's message at `index`.
    pub fn sql_receipt(
        &mut self,
        (tag, index): (u64, usize),
        refusal: Option<MessageError>,
        now_us: u64,
    ) {
        let place = self.record.transactions[tag as usize].places().start + index;
        self.receipt((tag as u32, place as u32), UNKNOWN_HEIGHT, refusal, now_us);
    }

    fn time_answer(&mut self, tag: u64, now_us: u64) {
        if let Some(&TransactionRecord { due_us, .. }) = self.record.transactions.get(tag as usize)
            && self.record.measured.iter().any(|phase| phase.contains(&due_us))
        {
            self.answers.add(due_us, now_us);
        }
    }

    /// From their scheduled times until their sources' answers, for the measured phases' transactions.
    pub fn answer_times(&self) -> Option<Distribution> {
        self.answers.spread()
    }

    /// The source of each transaction that has no answer yet.
    pub fn unanswered(&self) -> impl Iterator<Item = LedgerId> {
        self.record
            .transactions
            .iter()
            .filter(|it| it.answer == TransactionOutcome::Nothing)
            .map(|it| it.source)
    }

    /// The record as it stands.
    pub fn finish(self) -> Record {
        self.record
    }

    fn answered(&mut self, tag: u64, answer: TransactionOutcome, height: Height) {
        match self.record.transactions.get_mut(tag as usize) {
            Some(sending) if sending.answer == TransactionOutcome::Nothing => {
                (sending.answer, sending.height) = (answer, short(height));
            }
            _ => self.surprise(format!("transaction {tag} was answered again: {answer:?}")),
        }
    }

    fn named(&mut self, tag: u64, names: &[MessageId]) {
        let Some(&sending) = self.record.transactions.get(tag as usize) else { return };
        if names.len() != sending.places().len() {
            return self.surprise(format!("transaction {tag} made {} messages", names.len()));
        }
        for (place, name) in sending.places().zip(names) {
            self.record.messages[place].sequence = name.sequence;
            let empty = || Page { places: vec![None; PAGE as usize], taken: 0 };
            let page =
                self.awaiting.entry((name.lane, name.sequence.0 / PAGE)).or_insert_with(empty);
            page.places[(name.sequence.0 % PAGE) as usize] = Some((tag as u32, place as u32));
            page.taken += 1;
        }
    }

    fn receipts(
        &mut self,
        lane: Lane,
        sequences: &Range<Sequence>,
        height: Height,
        refusals: &[(Sequence, MessageError)],
        now_us: u64,
    ) {
        let mut refusals = refusals.iter().peekable();
        for sequence in (sequences.start.0..sequences.end.0).map(Sequence) {
            let told = refusals.next_if(|(refused, _)| *refused == sequence).map(|it| it.1);
            let Some(message) = self.stop_awaiting(lane, sequence) else {
                self.surprise(format!("a receipt for {lane}/{sequence} came unawaited"));
                continue;
            };
            self.receipt(message, short(height), told, now_us);
        }
    }

    fn receipt(
        &mut self,
        (tag, place): (u32, u32),
        height: u32,
        told: Option<MessageError>,
        now_us: u64,
    ) {
        let waited_us = now_us.saturating_sub(self.record.transactions[tag as usize].due_us);
        let message = &mut self.record.messages[place as usize];
        message.waited_us = waited_us.try_into().unwrap_or(u32::MAX);
        (message.receipt_height, message.told) = (height, told);
    }

    fn stop_awaiting(&mut self, lane: Lane, sequence: Sequence) -> Option<(u32, u32)> {
        let key = (lane, sequence.0 / PAGE);
        let page = self.awaiting.get_mut(&key)?;
        let place = page.places[(sequence.0 % PAGE) as usize].take()?;
        page.taken -= 1;
        if page.taken == 0 {
            self.awaiting.remove(&key);
        }
        Some(place)
    }

    fn surprise(&mut self, what: String) {
        if self.record.surprises.len() < MAX_SURPRISES {
            self.record.surprises.push(what);
        }
    }
}

/// A hundred blocks a second fill 32 bits in over a year. Beyond, the audit finds the height false.
fn short(height: Height) -> u32 {
    height.0.try_into().unwrap_or(u32::MAX)
}
