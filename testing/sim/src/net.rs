//! The network. Each letter has a fate of its own, so any may be lost, late, repeated or overtaken,
//! and may reach a later life of its addressee. Nobody can write under another's name.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_connector::InboundLane;
use tidewater_ledger_state::Transaction;
use tidewater_protocol::{
    BatchWithProof, Certificate, Height, LedgerId, SignedHeader, Submission, Vote,
};
use tidewater_validator::{Reply, Request};
use tokio::sync::mpsc;

use crate::dice::Dice;

/// Who sends or receives. A twin has the key of the node that is not one, and a disk of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Replica { ledger: LedgerId, index: u16, twin: bool },
    Validator { number: u16, twin: bool },
    Relayer(u16),
    Client(u16),
    Forger,
}

impl Name {
    pub fn is_replica_of(self, wanted: LedgerId) -> bool {
        matches!(self, Self::Replica { ledger, .. } if ledger == wanted)
    }

    pub fn is_validator(self) -> bool {
        matches!(self, Self::Validator { .. })
    }

    pub fn is_relayer(self) -> bool {
        matches!(self, Self::Relayer(_))
    }

    /// Whether it follows the validators' votes.
    pub fn collects(self) -> bool {
        matches!(self, Self::Relayer(_) | Self::Forger)
    }
}

/// What the product's streams and one-way calls carry.
#[expect(clippy::large_enum_variant, reason = "a letter is stored once, and shared")]
pub enum Letter {
    /// From a replica to its peer.
    Frame(Bytes),
    Transaction(Transaction),
    Submission(Submission),
    Bundle(Vec<tidewater_protocol::Delivery>),
    /// A replica's newest checkpoint, and the messages that it gained.
    Checkpoint(SignedHeader, Vec<BatchWithProof>),
    /// A destination's lanes at a height, and the certificates of its recent blocks.
    Inbound(Height, Vec<InboundLane>, Vec<(Height, Certificate)>),
    Votes(Vec<Vote>),
    /// Asks a validator for its vote at a height.
    Sign(LedgerId, Height),
    RotationRequest(Request),
    RotationReply(Reply),
}

pub type Mailbox = mpsc::Receiver<(Name, Arc<Letter>)>;

/// Where a node stands in a partition. One that has no side reaches both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Left,
    Right,
    Deaf,
    Mute,
}

/// The chances, in percent, of what may befall a letter.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub lost: u64,
    pub repeated: u64,
    /// Held for up to two seconds.
    pub late: u64,
    pub jitter_ms: u64,
}

#[derive(Default)]
pub struct Net {
    pub weather: Weather,
    pub sides: BTreeMap<Name, Side>,
    mailboxes: BTreeMap<Name, mpsc::Sender<(Name, Arc<Letter>)>>,
    /// By arrival and then by number: sender, addressee, letter.
    in_flight: BTreeMap<(Duration, u64), (Name, Name, Arc<Letter>)>,
    posted: u64,
}

impl Net {
    pub fn connect(&mut self, name: Name) -> Mailbox {
        let (slot, mailbox) = mpsc::channel(4096);
        self.mailboxes.insert(name, slot);
        mailbox
    }

    /// How long the way takes this time, or `None` if it leads nowhere.
    pub fn journey(&self, dice: &Dice, from: Name, to: Name) -> Option<Duration> {
        let Weather { lost, late, jitter_ms, .. } = self.weather;
        let longest = if dice.percent(late) { 2000 } else { 2 + jitter_ms };
        (self.reaches(from, to) && !dice.percent(lost)).then(|| dice.ms(1..longest))
    }

    /// Sends a copy of `letter` to each node that `is_addressee`.
    pub fn post(
        &mut self,
        (dice, now): (&Dice, Duration),
        from: Name,
        is_addressee: impl Fn(Name) -> bool,
        letter: &Arc<Letter>,
    ) {
        for &to in self.mailboxes.keys().filter(|to| is_addressee(**to)) {
            for _ in 0..1 + u8::from(dice.percent(self.weather.repeated)) {
                let Some(journey) = self.journey(dice, from, to) else { continue };
                self.posted += 1;
                self.in_flight.insert((now + journey, self.posted), (from, to, letter.clone()));
            }
        }
    }

    /// Hands over all that is due.
    pub fn deliver(&mut self, now: Duration) {
        while let Some(due) = self.in_flight.first_entry().filter(|next| next.key().0 <= now) {
            let (from, to, letter) = due.remove();
            if self.reaches(from, to) {
                _ = self.mailboxes[&to].try_send((from, letter));
            }
        }
    }

    fn reaches(&self, from: Name, to: Name) -> bool {
        use Side::{Deaf, Left, Mute, Right};
        !matches!(
            (self.sides.get(&from), self.sides.get(&to)),
            (Some(Mute), _)
                | (_, Some(Deaf))
                | (Some(Left), Some(Right))
                | (Some(Right), Some(Left))
        )
    }
}
