//! Pairs the messages that were accepted with their lanes' receipts. Either may come first, since they
//! come from different gateways.

use std::collections::{HashMap, hash_map::Entry};

use tidewater_ledger_client::Event;
use tidewater_ledger_state::{Applied, Outcome};
use tidewater_protocol::{Height, Lane, MessageId, Sequence};

/// The messages of which only the acceptance is known (`None`), or only the receipt.
#[derive(Default)]
pub struct Pairing(HashMap<MessageId, Option<Event>>);

impl Pairing {
    /// Adds a transaction's `answer` to `events`, and then the receipts that came before it.
    pub fn on_answer(&mut self, answer: Event, events: &mut Vec<Event>) {
        let messages = if let Event::Accepted { messages, .. } = &answer {
            messages.clone()
        } else {
            Vec::new()
        };
        events.push(answer);
        events.extend(messages.into_iter().filter_map(|id| self.pair(id, None)));
    }

    /// Adds the receipts of the messages that were accepted to `events`, and keeps the others.
    pub fn on_applied(
        &mut self,
        lane: Lane,
        height: Height,
        applied: Applied,
        events: &mut Vec<Event>,
    ) {
        for sequence in (applied.sequences.start.0..applied.sequences.end.0).map(Sequence) {
            let refusals = match applied.outcome(sequence) {
                Outcome::Failed(failure) => vec![(sequence, failure.reason)],
                Outcome::Delivered => Vec::new(),
            };
            let receipt =
                Event::Receipts { lane, sequences: sequence..sequence.next(), height, refusals };
            events.extend(self.pair(MessageId { lane, sequence }, Some(receipt)));
        }
    }

    /// Notes one half, and returns the receipt if that was the second.
    fn pair(&mut self, id: MessageId, half: Option<Event>) -> Option<Event> {
        match self.0.entry(id) {
            Entry::Occupied(other) => other.remove().or(half),
            Entry::Vacant(place) => {
                place.insert(half);
                None
            }
        }
    }
}
