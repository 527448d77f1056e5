//! What the replicas agree to execute. A block may hold anything: execution skips what is invalid.
//! Its digest covers a delivery's bodies only through their proof, so a replica must prove every
//! delivery in a block before it takes that block for the one that the digest names.

use tidewater_protocol::{Delivery, Digest, Encode, Height, MAX_MEMBERS, Submission, canonical};

use crate::Transaction;

/// One thing to execute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// An account's instruction.
    Transaction(Transaction),
    /// Something that proves itself. It is a hundred times the size of the other variant.
    Submission(Box<Submission>),
}

canonical!(enum Item { 0 => Transaction(transaction), 1 => Submission(submission) });

impl Item {
    /// The item's name in a block's digest. It never hashes a delivery's bodies.
    pub fn id(&self) -> Digest {
        match self {
            Self::Transaction(transaction) => transaction.id(),
            Self::Submission(submission) => submission.id(),
        }
    }

    /// The delivery, if this is one.
    pub fn delivery(&self) -> Option<&Delivery> {
        let Self::Submission(submission) = self else { return None };
        let Submission::Delivery(delivery) = &**submission else { return None };
        Some(delivery)
    }
}

impl From<Transaction> for Item {
    fn from(transaction: Transaction) -> Self {
        Self::Transaction(transaction)
    }
}

impl From<Submission> for Item {
    fn from(submission: Submission) -> Self {
        Self::Submission(Box::new(submission))
    }
}

/// Items in the order of their execution.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Block {
    /// The digest of the block before.
    pub parent: Digest,
    /// One more than the block before.
    pub height: Height,
    /// The engine's view in which it was proposed.
    pub view: u64,
    /// The proposer's clock, in milliseconds of Unix time. The books never let it run backwards.
    pub time_ms: u64,
    /// Whether to make a checkpoint, if a lane has moved since the last one.
    pub checkpoint_requested: bool,
    /// Random numbers by which replicas that have just started know this block to be recent.
    pub recovery_nonces: Vec<u64>,
    /// What to execute.
    pub items: Vec<Item>,
}

canonical!(struct Block { parent, height, view, time_ms, checkpoint_requested, recovery_nonces <= MAX_MEMBERS, items });

impl Block {
    /// A digest of the fields, with each item's kind and id in its place.
    pub fn digest(&self) -> Digest {
        let mut bytes = Vec::with_capacity(128 + 33 * self.items.len());
        (
            self.parent,
            self.height,
            self.view,
            self.time_ms,
            self.checkpoint_requested,
            &self.recovery_nonces,
        )
            .encode(&mut bytes);
        for item in &self.items {
            (matches!(item, Item::Submission(_)), item.id()).encode(&mut bytes);
        }
        Digest::tagged("tidewater/block/1", &bytes)
    }

    /// Its deliveries, whether or not they are valid.
    pub fn deliveries(&self) -> impl Iterator<Item = &Delivery> {
        self.items.iter().filter_map(Item::delivery)
    }
}
