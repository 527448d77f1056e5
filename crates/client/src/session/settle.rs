//! Turns what a ledger has proven, or enough of its replicas have said, into a session's events.
//! Assumes that blocks and receipts have been verified.

use std::{ops::Range, time::Instant};

use tidewater_books::{Applied, Entry, Receipt, Verdict};
use tidewater_proof::{Digest, Header, Lane, MessageId, Sequence, quorum};
use tidewater_wire::{
    Unanswered,
    pb::{self, Declined},
};

use super::{
    Event, Events,
    dispatch::{Dispatch, Parcel},
    receipts::Receipts,
};
use crate::{FinalBlock, replicas::Replicas};

pub struct Settle<'a> {
    dispatch: &'a mut Dispatch,
    replicas: &'a Replicas,
    now: Instant,
    events: Vec<Event>,
    notes: Vec<Note>,
}

/// News for [`Receipts`]. All ledgers share those, so it is gathered first and told at once.
enum Note {
    Accepted(Lane, Range<Sequence>),
    Applied(Box<(Header, Applied)>),
    EndOfBlock(Box<Header>),
    Pruned(MessageId),
}

impl<'a> Settle<'a> {
    pub fn new(dispatch: &'a mut Dispatch, replicas: &'a Replicas, now: Instant) -> Self {
        Self { dispatch, replicas, now, events: Vec::new(), notes: Vec::new() }
    }

    pub fn finish(self, receipts: &mut Receipts) -> Events {
        let Self { mut events, notes, .. } = self;
        for note in notes {
            match note {
                Note::Accepted(lane, sequences) => receipts.expect(lane, sequences),
                Note::Applied(it) => receipts.on_applied(&it.0, it.1, &mut events),
                Note::EndOfBlock(header) => receipts.on_block(&header, &mut events),
                Note::Pruned(id) => receipts.abandon(id),
            }
        }
        Events { at: Instant::now(), events }
    }

    pub fn block(&mut self, block: FinalBlock) {
        let header = block.finality.header();
        block.entries.into_iter().for_each(|entry| self.entry(header, entry));
        self.notes.push(Note::EndOfBlock(header.clone().into()));
    }

    pub fn declines(&mut self, replica: usize, declines: Vec<pb::Decline>) {
        for decline in declines {
            let Ok(id) = decline.id[..].try_into().map(Digest) else { continue };
            if decline.reason() == Declined::TryLater && decline.retry_after_ms > 0 {
                tracing::debug!(%id, detail = decline.detail, "a transaction is over a rate limit");
                self.dispatch.on_rate_limit(replica, &id, decline.retry_after_ms, self.now);
            } else if let Some(parcel) =
                self.dispatch.on_decline(replica, &id, decline.reason(), self.now)
            {
                self.turn_away(parcel, decline.reason(), &decline.detail);
            }
        }
    }

    /// Learns who used the nonce of transaction `id`.
    pub fn nonce_found(&mut self, id: Digest, found: Result<Receipt, Unanswered>) {
        let said_used = self.dispatch.parcel(&id).map_or(0, |p| p.declined(Declined::NonceUsed));
        let detail = match found {
            Ok(Receipt { finality, entry, .. }) => {
                self.entry(&finality.header, entry);
                "another transaction has used this nonce"
            }
            Err(Unanswered::Pruned) if said_used >= quorum(self.replicas.len()) => {
                "the nonce is used, and the record of it has been pruned"
            }
            Err(Unanswered::NotYet) if said_used == self.replicas.len() => "the nonce is retired",
            Err(_) => return,
        };
        if let Some(parcel) = self.dispatch.give_up(&id, self.now) {
            self.turn_away(parcel, Declined::NonceUsed, detail);
        }
    }

    pub fn message_found(&mut self, id: MessageId, found: Result<Receipt, Unanswered>) {
        match found {
            Ok(Receipt { finality, entry, .. }) => self.entry(&finality.header, entry),
            Err(Unanswered::Pruned) => {
                tracing::warn!(message = %id, "applied, but its receipt was pruned before we saw it");
                self.notes.push(Note::Pruned(id));
            }
            Err(_) => {}
        }
    }

    fn entry(&mut self, header: &Header, entry: Entry) {
        match entry {
            Entry::Applied(applied) => {
                self.notes.push(Note::Applied((header.clone(), applied).into()))
            }
            Entry::Transaction { id, verdict, .. } => {
                if let Some(parcel) = self.dispatch.on_final(&id, self.now) {
                    self.verdict(header, parcel, verdict);
                }
            }
            _ => {}
        }
    }

    fn verdict(&mut self, header: &Header, parcel: Parcel, verdict: Verdict) {
        let (ledger, height) = (header.ledger, header.height);
        if let Verdict::Accepted(spans) = &verdict {
            for span in spans {
                let lane = Lane { source: ledger, destination: span.destination };
                self.notes.push(Note::Accepted(lane, span.sequences.clone()));
            }
        }
        let verdicts = std::iter::repeat_n(verdict, parcel.tags.len());
        self.events.extend(parcel.tags.into_iter().zip(verdicts).map(
            |(tag, verdict)| match verdict {
                Verdict::Rejected(reason) => Event::Rejected { tag, ledger, height, reason },
                verdict => {
                    let messages = parcel.transaction.as_ref().map(|sent| verdict.messages(sent));
                    Event::Accepted {
                        tag,
                        ledger,
                        height,
                        messages: messages.unwrap_or_default(),
                        verdict,
                    }
                }
            },
        ));
    }

    fn turn_away(&mut self, parcel: Parcel, reason: Declined, detail: &str) {
        let ledger = self.replicas.ledger;
        let event = |tag| Event::TurnedAway { tag, ledger, reason, detail: detail.to_owned() };
        self.events.extend(parcel.tags.into_iter().map(event));
    }
}
