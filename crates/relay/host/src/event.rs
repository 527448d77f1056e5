//! The outcomes of a block. Its header commits to them, so each can be proved by a receipt.
//! What changed nothing leaves no entry: a used nonce, a bad signature, a stale delivery.

use std::ops::Range;

use tidewater_protocol::{
    Delivery, Digest, Encode, Epoch, Frontier, Height, Lane, LedgerId, LimitChange, MessageId,
    Sequence, TreeHead, canonical, leaf_hash,
};

use crate::MessageError;

/// One outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event<T> {
    /// The result of a transaction, in the form that the ledger defines.
    Transaction(T),
    /// Consecutive messages of an inbound lane were applied.
    Applied(Applied),
    /// This ledger handed over to another committee, at this height.
    HandedOver {
        /// The epoch that begins with the next block.
        epoch: Epoch,
        /// The digest of its committee.
        committee: Digest,
    },
    /// This ledger followed another's handover, or adopted its recovery.
    HandoverFollowed {
        /// The other ledger.
        source: LedgerId,
        /// The epoch that it is now known to be in.
        epoch: Epoch,
    },
    /// Evidence was put on record.
    EvidenceRecorded {
        /// The ledger whose checkpoints or headers it is about.
        source: LedgerId,
        /// The evidence's id.
        evidence: Digest,
    },
    /// Evidence froze the lane from `source`.
    Frozen {
        /// The ledger from which nothing more is applied.
        source: LedgerId,
    },
    /// A certificate said that more of the lane to `source` has been applied, so that may be pruned.
    Acknowledged {
        /// The ledger that is said to have applied them.
        source: LedgerId,
        /// The height of its checkpoint.
        certified: Height,
        /// How many messages, in all.
        count: u64,
    },
    /// This ledger's governors changed its limits on the lane from `source`.
    LimitsChanged {
        /// The ledger that sends on the lane.
        source: LedgerId,
        /// The number of their order.
        number: u64,
        /// What it did.
        change: LimitChange,
    },
}

canonical!(enum Event<T> {
    0 => Transaction(event),
    1 => Applied(applied),
    2 => HandedOver { epoch, committee },
    3 => HandoverFollowed { source, epoch },
    4 => EvidenceRecorded { source, evidence },
    5 => Frozen { source },
    6 => Acknowledged { source, certified, count },
    7 => LimitsChanged { source, number, change },
});

/// The numbers that a transaction's messages to one destination got, in the order given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SequenceRange {
    /// The destination.
    pub destination: LedgerId,
    /// The numbers.
    pub sequences: Range<Sequence>,
}

canonical!(struct SequenceRange { destination, sequences });

/// What became of consecutive inbound messages. All that are not refused succeeded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    /// The ledger that sent them.
    pub source: LedgerId,
    /// Their numbers. A delivery's last entry ends at the new cursor, and so is empty if its last
    /// message had been applied before an adoption.
    pub sequences: Range<Sequence>,
    /// The height of the checkpoint that they came under.
    pub certified: Height,
    /// The lane's head in that checkpoint.
    pub head: TreeHead,
    /// Those that had no effect, in ascending order.
    pub failures: Vec<MessageFailure>,
    /// Each call that made its contract send a message, and that message, in ascending order.
    pub replies: Vec<(Sequence, MessageId)>,
    /// Each call that succeeded, and the fuel that it burned, in ascending order.
    pub burned: Vec<(Sequence, u32)>,
}

canonical!(struct Applied { source, sequences, certified, head, failures, replies, burned });

impl Applied {
    /// Whether `delivery`, if it proves itself, holds these very messages to `destination`.
    /// It may still be a copy under false signatures, which execution skipped.
    pub fn is_carried_by(&self, delivery: &Delivery, destination: LedgerId) -> bool {
        let (checkpoint, range) = (&delivery.certificate.checkpoint, delivery.range());
        delivery.lane() == Lane { source: self.source, destination }
            && checkpoint.height == self.certified
            && checkpoint.lane(destination) == Some(&self.head)
            && range.start <= self.sequences.start
            && self.sequences.end <= range.end
    }

    /// The outcome of message `sequence`, which is one of these.
    pub fn outcome(&self, sequence: Sequence) -> Outcome {
        self.failure(sequence).map_or(Outcome::Delivered, |failure| Outcome::Failed(*failure))
    }

    /// Why message `sequence` was refused, if it was.
    pub fn failure(&self, sequence: Sequence) -> Option<&MessageFailure> {
        let found = self.failures.binary_search_by_key(&sequence, |failure| failure.sequence);
        self.failures.get(found.ok()?)
    }

    /// The message that call `sequence` made its contract send, if any.
    pub fn reply(&self, sequence: Sequence) -> Option<MessageId> {
        let found = self.replies.binary_search_by_key(&sequence, |(call, _)| *call);
        self.replies.get(found.ok()?).map(|(_, reply)| *reply)
    }
}

/// A message that took its number and had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MessageFailure {
    /// Its number.
    pub sequence: Sequence,
    /// Why.
    pub reason: MessageError,
    /// For a transfer, the number of the refund on the reverse lane.
    pub refund: Option<Sequence>,
}

canonical!(struct MessageFailure { sequence, reason, refund });

/// What a destination did with a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It had its effect.
    Delivered,
    /// It had no effect.
    Failed(MessageFailure),
}

/// The head of the tree over a block's entries, as its header has it.
pub fn events_head<T: Encode>(events: &[Event<T>]) -> TreeHead {
    let mut frontier = Frontier::new();
    event_leaves(events).for_each(|leaf| frontier.append(leaf));
    frontier.head()
}

/// The leaves of the tree over a block's entries.
pub fn event_leaves<T: Encode>(events: &[Event<T>]) -> impl Iterator<Item = Digest> {
    let mut bytes = Vec::new();
    events.iter().map(move |event| {
        bytes.clear();
        event.encode(&mut bytes);
        leaf_hash(&bytes)
    })
}
