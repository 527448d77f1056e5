//! The simulated network. Each packet is treated independently, so any may be lost, delayed,
//! duplicated or reordered, and may arrive after its recipient has restarted. Senders cannot be
//! spoofed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_aggregator::{Reply, Request};
use tidewater_connector::InboundLane;
use tidewater_ledger_state::Transaction;
use tidewater_protocol::{
    BatchWithProof, Certificate, Height, LedgerId, SignedHeader, Submission, Vote,
};
use tokio::sync::mpsc;

use crate::rng::SimRng;

/// A node's address. A twin has the same key as the original node, and a disk of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Replica { ledger: LedgerId, index: u16, twin: bool },
    Validator { number: u16, twin: bool },
    Relayer(u16),
    Client(u16),
    ByzantineRelayer,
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

    /// Whether this node follows the validators' votes.
    pub fn collects(self) -> bool {
        matches!(self, Self::Relayer(_) | Self::ByzantineRelayer)
    }
}

/// One item of a gRPC stream, or a call that has no reply.
#[expect(clippy::large_enum_variant, reason = "a letter is stored once, and shared")]
pub enum Packet {
    /// A message from a replica to its peer.
    Frame(Bytes),
    Transaction(Transaction),
    Submission(Submission),
    Bundle(Vec<tidewater_protocol::Delivery>),
    /// A replica's newest checkpoint, and the messages that are new in it.
    Checkpoint(SignedHeader, Vec<BatchWithProof>),
    /// A destination's lanes at a height, and the certificates of its recent blocks.
    Inbound(Height, Vec<InboundLane>, Vec<(Height, Certificate)>),
    Votes(Vec<Vote>),
    /// Asks a validator for its vote at a height.
    Sign(LedgerId, Height),
    RotationRequest(Request),
    RotationReply(Reply),
}

pub type Mailbox = mpsc::Receiver<(Name, Arc<Packet>)>;

/// A node's side of a partition. A node with no side reaches both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Left,
    Right,
    Deaf,
    Mute,
}

/// The probability of each network fault for a packet, in percent.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkConditions {
    pub lost: u64,
    pub repeated: u64,
    /// The packet is delayed by up to two seconds.
    pub late: u64,
    pub jitter_ms: u64,
}

#[derive(Default)]
pub struct Net {
    pub conditions: LinkConditions,
    pub sides: BTreeMap<Name, Side>,
    mailboxes: BTreeMap<Name, mpsc::Sender<(Name, Arc<Packet>)>>,
    /// The sender, recipient and contents of each packet, ordered by arrival time and then by
    /// number.
    in_flight: BTreeMap<(Duration, u64), (Name, Name, Arc<Packet>)>,
    posted: u64,
}

impl Net {
    pub fn connect(&mut self, name: Name) -> Mailbox {
        let (slot, mailbox) = mpsc::channel(4096);
        self.mailboxes.insert(name, slot);
        mailbox
    }

    /// Draws a packet's delay, or `None` if it is lost.
    pub fn draw_delay(&self, rng: &SimRng, from: Name, to: Name) -> Option<Duration> {
        let LinkConditions { lost, late, jitter_ms, .. } = self.conditions;
        let longest = if rng.percent(late) { 2000 } else { 2 + jitter_ms };
        (self.reaches(from, to) && !rng.percent(lost)).then(|| rng.ms(1..longest))
    }

    /// Sends a copy of a packet to each node that `is_addressee`.
    pub fn post(
        &mut self,
        (rng, now): (&SimRng, Duration),
        from: Name,
        is_addressee: impl Fn(Name) -> bool,
        packet: &Arc<Packet>,
    ) {
        for &to in self.mailboxes.keys().filter(|to| is_addressee(**to)) {
            for _ in 0..1 + u8::from(rng.percent(self.conditions.repeated)) {
                let Some(draw_delay) = self.draw_delay(rng, from, to) else { continue };
                self.posted += 1;
                self.in_flight.insert((now + draw_delay, self.posted), (from, to, packet.clone()));
            }
        }
    }

    /// Delivers every packet that is due.
    pub fn deliver(&mut self, now: Duration) {
        while let Some(due) = self.in_flight.first_entry().filter(|next| next.key().0 <= now) {
            let (from, to, packet) = due.remove();
            if self.reaches(from, to) {
                _ = self.mailboxes[&to].try_send((from, packet));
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
