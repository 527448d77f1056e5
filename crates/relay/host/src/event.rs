//! The events of a block. The header holds their Merkle root, so a receipt can prove each one.
//!
//! An input that changes nothing, such as a stale delivery, causes no event.

use std::ops::Range;

use tidewater_protocol::{
    ConsistencyProof, Decode, DecodeError, Delivery, Digest, Encode, Epoch, Frontier, Height, Lane,
    LedgerId, LimitChange, MessageId, Reader, Sequence, TreeHead, canonical, leaf_hash,
};

use crate::MessageError;

/// An event in a block. `T` is the embedding ledger's record of a transaction.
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
        /// The digest of that epoch's committee.
        committee: Digest,
    },
    /// This ledger followed another ledger's handover, or adopted its recovery.
    HandoverFollowed {
        /// The other ledger.
        source: LedgerId,
        /// The other ledger's new epoch.
        epoch: Epoch,
    },
    /// Evidence was added to the evidence log.
    EvidenceRecorded {
        /// The ledger whose checkpoints or headers conflict.
        source: LedgerId,
        /// The evidence's id.
        evidence: Digest,
    },
    /// Evidence froze the lane from `source`.
    Frozen {
        /// The ledger from which nothing more is applied.
        source: LedgerId,
    },
    /// A certificate acknowledged more of the lane to `source`, so those messages may be pruned.
    Acknowledged {
        /// The ledger that is certified to have applied the messages.
        source: LedgerId,
        /// The height of the certified checkpoint.
        certified: Height,
        /// The total number of acknowledged messages.
        count: u64,
    },
    /// This ledger's governors changed its limits on the lane from `source`.
    LimitsChanged {
        /// The ledger that sends on the lane.
        source: LedgerId,
        /// The number of the governors' order.
        number: u64,
        /// The change that the order made.
        change: LimitChange,
    },
    /// This ledger learnt the outcomes of some of its own messages.
    Settled(Settled),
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
    8 => Settled(settled),
});

/// The outcomes of consecutive outbound messages, as their destination certified them.
///
/// They are the outcomes of this ledger's messages only if `head` is a prefix of its lane. Events
/// may cover a message more than once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settled {
    /// The ledger that applied the messages.
    pub destination: LedgerId,
    /// Their sequence numbers.
    pub sequences: Range<Sequence>,
    /// The head of all that the destination had applied. It ends with the last of `sequences`.
    pub head: TreeHead,
    /// Why the last message was refused, if it was. All the others were delivered.
    pub refusal: Option<MessageError>,
}

canonical!(struct Settled { destination, sequences, head, refusal });

impl Settled {
    /// Whether message `sequence` was delivered, or why it was refused. `None` if this does not say.
    pub fn outcome(&self, sequence: Sequence) -> Option<Result<(), MessageError>> {
        self.sequences.contains(&sequence).then_some(())?;
        match self.refusal.filter(|_| sequence.next() == self.sequences.end) {
            Some(MessageError::AppliedEarlier) => None,
            refusal => Some(refusal.map_or(Ok(()), Err)),
        }
    }

    /// Whether `proof` shows that these are the messages of the lane whose head is `lane`.
    pub fn is_under(&self, lane: &TreeHead, proof: &ConsistencyProof) -> bool {
        proof.verify(&self.head, lane).is_ok()
    }
}

/// The sequence numbers of a transaction's messages to one destination, in the transaction's order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SequenceRange {
    /// The destination.
    pub destination: LedgerId,
    /// The sequence numbers.
    pub sequences: Range<Sequence>,
}

canonical!(struct SequenceRange { destination, sequences });

/// The outcomes of consecutive inbound messages. Each one succeeded unless it is listed in
/// `failures`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    /// The ledger that sent the messages.
    pub source: LedgerId,
    /// Their sequence numbers. A delivery's last event ends at the new cursor, so the range is
    /// empty if the delivery's last message had been applied before an adoption.
    pub sequences: Range<Sequence>,
    /// The height of the checkpoint that the messages were proved against.
    pub certified: Height,
    /// The lane's head in that checkpoint.
    pub head: TreeHead,
    /// The messages that failed, in ascending order.
    pub failures: Vec<MessageFailure>,
    /// Each call whose contract sent a message, with that message's id, in ascending order.
    pub replies: Vec<(Sequence, MessageId)>,
    /// Each call that succeeded, and the fuel that it burned, in ascending order.
    pub burned: Vec<(Sequence, u32)>,
}

impl Encode for Applied {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { source, sequences, certified, head, failures, replies, burned } = self;
        ((source, sequences, certified, head), failures, replies, burned).encode(out);
    }
}

impl Decode for Applied {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let ((source, sequences, certified, head), failures, replies, burned) = reader.read()?;
        let applied = Self { source, sequences, certified, head, failures, replies, burned };
        // ledger.md, "Outcome proofs": a captured ledger must not make two readers find different outcomes.
        let is_sound = applied.failures.is_sorted_by(|a, b| a.sequence < b.sequence)
            && applied.failures.iter().all(|it| it.refusal.is_some() || !it.is_refunded);
        is_sound.then_some(applied).ok_or(DecodeError::Invalid("list of failures"))
    }
}

impl Applied {
    /// Whether `delivery` holds these messages to `destination`, given that its range proof is
    /// valid. Its certificate may still be a copy with invalid signatures, which execution skipped.
    pub fn is_carried_by(&self, delivery: &Delivery, destination: LedgerId) -> bool {
        let (checkpoint, range) = (&delivery.certificate.checkpoint, delivery.range());
        delivery.lane() == Lane { source: self.source, destination }
            && checkpoint.height == self.certified
            && checkpoint.lane(destination) == Some(&self.head)
            && range.start <= self.sequences.start
            && self.sequences.end <= range.end
    }

    /// The outcome of message `sequence`, which must be within `sequences`.
    pub fn outcome(&self, sequence: Sequence) -> Outcome {
        self.failure(sequence).map_or(Outcome::Delivered, |failure| Outcome::Failed(*failure))
    }

    /// The failure of message `sequence`, if it failed.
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

/// A message that failed on its destination. It used its sequence number and had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MessageFailure {
    /// The message's sequence number.
    pub sequence: Sequence,
    /// The reason for the failure.
    pub reason: MessageError,
    /// The sequence number of its refusal on the reverse lane. An answer has none.
    pub refusal: Option<Sequence>,
    /// Whether the refusal is a refund, as it is for a transfer.
    pub is_refunded: bool,
}

canonical!(struct MessageFailure { sequence, reason, refusal, is_refunded });

impl MessageFailure {
    /// The failure of a message for which no refusal is sent.
    pub(crate) fn unanswered(sequence: Sequence, reason: MessageError) -> Self {
        Self { sequence, reason, refusal: None, is_refunded: false }
    }

    /// For a transfer, the sequence number of its refund on the reverse lane.
    pub fn refund(&self) -> Option<Sequence> {
        self.refusal.filter(|_| self.is_refunded)
    }
}

/// The outcome of a message on its destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The message took effect.
    Delivered,
    /// The message had no effect.
    Failed(MessageFailure),
}

/// The head of the Merkle tree over a block's events, which the header holds.
pub fn events_head<T: Encode>(events: &[Event<T>]) -> TreeHead {
    let mut frontier = Frontier::new();
    event_leaves(events).for_each(|leaf| frontier.append(leaf));
    frontier.head()
}

/// The leaf hashes of the Merkle tree over a block's events.
pub fn event_leaves<T: Encode>(events: &[Event<T>]) -> impl Iterator<Item = Digest> {
    let mut bytes = Vec::new();
    events.iter().map(move |event| {
        bytes.clear();
        event.encode(&mut bytes);
        leaf_hash(&bytes)
    })
}
