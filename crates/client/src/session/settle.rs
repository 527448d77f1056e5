//! Turns what a ledger has proven, or enough of its replicas have said, into a session's events.
//! Assumes that blocks and receipts have been verified.

use std::time::Instant;

use tidewater_books::{Entry, Receipt, Verdict};
use tidewater_proof::{Digest, Header, Lane, MessageId, quorum};
use tidewater_wire::{
    Unanswered,
    pb::{self, Declined},
};

use super::{
    Event,
    dispatch::{Dispatch, Parcel},
    receipts::Receipts,
};
use crate::{FinalBlock, replicas::Replicas};

pub struct Settle<'a> {
    pub dispatch: &'a mut Dispatch,
    pub receipts: &'a mut Receipts,
    pub replicas: &'a Replicas,
    pub now: Instant,
    pub events: Vec<Event>,
}

impl Settle<'_> {
    pub fn block(&mut self, block: FinalBlock) {
        let header = block.finality.header();
        block.entries.into_iter().for_each(|entry| self.entry(header, entry));
        self.receipts.on_block(header, &mut self.events);
    }

    pub fn declines(&mut self, replica: usize, declines: Vec<pb::Decline>) {
        for decline in declines {
            if let Ok(id) = decline.id[..].try_into().map(Digest)
                && let Some(parcel) =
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
        if let Some(parcel) = self.dispatch.give_up(&id) {
            self.turn_away(parcel, Declined::NonceUsed, detail);
        }
    }

    pub fn message_found(&mut self, id: MessageId, found: Result<Receipt, Unanswered>) {
        match found {
            Ok(Receipt { finality, entry, .. }) => self.entry(&finality.header, entry),
            Err(Unanswered::Pruned) => {
                tracing::warn!(message = %id, "applied, but its receipt was pruned before we saw it");
                self.receipts.abandon(id);
            }
            Err(_) => {}
        }
    }

    fn entry(&mut self, header: &Header, entry: Entry) {
        match entry {
            Entry::Applied(applied) => self.receipts.on_applied(header, applied, &mut self.events),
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
                self.receipts.expect(lane, span.sequences.clone());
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
