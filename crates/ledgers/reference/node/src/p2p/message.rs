//! What the replicas of one ledger say to each other.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_ledger_rpc::Class;
use tidewater_ledger_state::Block;
use tidewater_ledger_store::state_sync;
use tidewater_protocol::{Digest, Height, Signature, SignedHeader, canonical};

pub use crate::p2p::compact_block::CompactBlock;

/// One message on a link.
#[derive(Debug)]
pub enum Frame {
    /// The engine's own traffic.
    Engine(Channel, Bytes),
    /// A proposal, or the answer to [`Frame::Wanted`].
    Block(Arc<Block>),
    /// A proposal that leaves out what the receiver should have, and the whole block's digest.
    Outline(Digest, Box<CompactBlock>),
    /// Asks for a block.
    Wanted(Digest),
    /// The sender has a block on its disk, and signs the header.
    Signature {
        /// The block's height.
        height: Height,
        /// The signature.
        signature: Signature,
        /// The sender still lacks the finality proof, and asks for it.
        again: bool,
    },
    /// The answer to a repeated signature.
    Proof(Box<SignedHeader>),
    /// A question and its number.
    Ask(u64, Question),
    /// The answer to the question of that number.
    Answer(u64, Answer),
}

/// What one of the engine's messages is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// One replica's vote.
    Votes,
    /// A quorum's votes.
    Certificates,
    /// Requests for missed certificates, and the answers.
    Repairs,
}

/// What one replica may ask another.
#[derive(Debug)]
pub enum Question {
    /// How far have you come? A replica that does not vote yet adds its greeting.
    Status(Option<u64>),
    /// Send me what I missed.
    Transfer(state_sync::Request),
}

/// The answer to a [`Question`] of the same name.
#[derive(Debug)]
#[expect(missing_docs, reason = "documented by the questions")]
pub enum Answer {
    Status(Status),
    Transfer(state_sync::Response),
}

/// What a replica says of itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Its newest block with a finality proof.
    pub sealed: Height,
    /// Its newest snapshot.
    pub snapshot: Height,
    /// Its clock in Unix milliseconds, corrected by the validators'.
    pub clock_ms: u64,
    /// Whether it votes, and so knows that the ledger has lost no block of its era.
    pub is_running: bool,
    /// Whether its disk has no executed block yet.
    pub is_new: bool,
    /// The engine's newest decision, if any. Sent only to one who greets.
    pub decision: Bytes,
    /// The newest vote that it has from the asker, if any. Sent only to one who greets.
    pub your_vote: Bytes,
}

canonical!(enum Channel { 0 => Votes, 1 => Certificates, 2 => Repairs });
canonical!(struct Status { sealed, snapshot, clock_ms, is_running, is_new, decision, your_vote });
canonical!(enum Question { 0 => Status(greeting), 1 => Transfer(request) });
canonical!(enum Answer { 0 => Status(status), 1 => Transfer(response) });
canonical!(enum Frame {
    0 => Engine(channel, message),
    2 => Block(block),
    3 => Wanted(digest),
    4 => Signature { height, signature, again },
    5 => Proof(proof),
    6 => Ask(number, question),
    7 => Answer(number, answer),
    8 => Outline(digest, outline),
});

impl Frame {
    /// How the links to a peer carry this frame.
    pub fn class(&self) -> Class {
        match self {
            Self::Block(_) | Self::Outline(..) | Self::Answer(_, Answer::Transfer(_)) => {
                Class::Bulk
            }
            // Whoever got the votes has made the certificate too, and a vote or signature follows it.
            Self::Engine(Channel::Certificates, _) => Class::Passenger,
            _ => Class::Urgent,
        }
    }
}
