//! The events of a block. The header holds their Merkle root, so a receipt can prove each one.
//!
//! An input that changes nothing, such as a stale delivery, causes no event.

use std::ops::Range;

use tidewater_protocol::{
    Checkpoint, ConsistencyProof, Decode, DecodeError, Delivery, Digest, Encode, Epoch, Era,
    Height, Lane, LaneState, LedgerId, LimitChange, MessageId, Reader, Rules, Sequence, TreeHead,
    VerifyError, canonical,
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
        /// The signed height of the certified checkpoint.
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
    /// The cursor passed messages without applying them: they had been applied before an adoption, or
    /// the governors skipped them. Rules 1 have no such event.
    Passed {
        /// The ledger that sent the messages.
        source: LedgerId,
        /// Their sequence numbers.
        sequences: Range<Sequence>,
    },
    /// This ledger adopted another's recovery. Rules 1 have no such event.
    Adopted {
        /// The other ledger.
        source: LedgerId,
        /// Its new era.
        era: Era,
        /// The head from which its lane resumes.
        from: TreeHead,
    },
    /// This ledger's key ring took new revisions. Rules 1 have no such event.
    Revised {
        /// The ledger whose keys they are, which may be this one.
        ledger: LedgerId,
        /// The number of the newest.
        number: u32,
    },
    /// The lanes to and from another ledger changed their state. Rules 1 have no such event.
    LaneState {
        /// The other ledger.
        peer: LedgerId,
        /// The new state.
        state: LaneState,
    },
    /// This ledger learnt that another has begun a later era. Rules 1 have no such event.
    EraKnown {
        /// The other ledger.
        source: LedgerId,
        /// That era.
        era: Era,
        /// See [`EraLog::answers_end`](crate::EraLog::answers_end).
        answers_end: Sequence,
    },
    /// The transfers among these messages of a closed lane became claims, unless they had been refused.
    /// Rules 1 have no such event.
    Listed {
        /// The ledger to which they were sent.
        peer: LedgerId,
        /// Their sequence numbers.
        sequences: Range<Sequence>,
    },
    /// The ledger went on by its operator's word that no later block was signed, since too few of its
    /// own copies could prove that. A word under rules 1 gets its event in the first block of rules 2.
    Vouched {
        /// The height that the word called the ledger's newest.
        after: Height,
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
    8 => Settled(settled),
    16 => Passed { source, sequences },
    17 => Adopted { source, era, from },
    18 => LaneState { peer, state },
    19 => Revised { ledger, number },
    20 => Listed { peer, sequences },
    21 => EraKnown { source, era, answers_end },
    22 => Vouched { after },
});

impl<T> Event<T> {
    /// The ledger to whose lane log the event belongs (rule 9.1).
    pub fn peer(&self) -> Option<LedgerId> {
        match *self {
            Self::Transaction(_) | Self::HandedOver { .. } | Self::Vouched { .. } => None,
            Self::Settled(Settled { destination, .. }) => Some(destination),
            Self::LaneState { peer, .. } | Self::Listed { peer, .. } => Some(peer),
            Self::Applied(Applied { source, .. })
            | Self::HandoverFollowed { source, .. }
            | Self::EvidenceRecorded { source, .. }
            | Self::Frozen { source }
            | Self::Acknowledged { source, .. }
            | Self::LimitsChanged { source, .. }
            | Self::Passed { source, .. }
            | Self::Adopted { source, .. }
            | Self::Revised { ledger: source, .. }
            | Self::EraKnown { source, .. } => Some(source),
        }
    }

    /// Whether the validators must see a checkpoint of this event's block or a later one, so that they
    /// can refute a restore that lacks it.
    ///
    /// Acknowledgements and outcomes only repeat what a peer has signed, and relayers bring them again.
    pub fn needs_checkpoint(&self) -> bool {
        !matches!(self, Self::Acknowledged { .. } | Self::Settled(_))
    }

    /// The first rules that have this kind of event.
    pub(crate) fn first_rules(&self) -> Rules {
        let is_new = matches!(
            self,
            Self::Passed { .. }
                | Self::Adopted { .. }
                | Self::LaneState { .. }
                | Self::Listed { .. }
                | Self::Revised { .. }
                | Self::EraKnown { .. }
                | Self::Vouched { .. }
        );
        if is_new { Rules::TWO } else { Rules::ONE }
    }
}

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
    /// The signed height of the checkpoint that the messages were proved against.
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
    /// The event of a delivery under `checkpoint`, before it has applied message `first` of `lane`.
    pub(crate) fn starting(
        lane: Lane,
        first: Sequence,
        checkpoint: &Checkpoint,
    ) -> Result<Self, VerifyError> {
        Ok(Self {
            source: lane.source,
            sequences: first..first,
            certified: checkpoint.signed_height(),
            head: checkpoint.row(lane.destination)?.outbound,
            failures: Vec::new(),
            replies: Vec::new(),
            burned: Vec::new(),
        })
    }

    /// Whether `delivery` holds these messages to `destination`, given that its range proof is
    /// valid. Its certificate may still be a copy with invalid signatures, which execution skipped.
    pub fn is_carried_by(&self, delivery: &Delivery, destination: LedgerId) -> bool {
        let (checkpoint, range) = (&delivery.certificate.checkpoint, delivery.range());
        delivery.lane() == Lane { source: self.source, destination }
            && checkpoint.signed_height() == self.certified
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
