//! The interface through which relayers and monitors use a ledger that receives messages.
//!
//! A [`Destination`] neither trusts nor waits for any single replica. A submission may be lost:
//! only [`Destination::inbound`] shows what the ledger has applied.

use std::ops::Range;

use futures::stream::BoxStream;
use tidewater_net::async_trait;
use tidewater_protocol::{
    Certificate, Chain, Checkpoint, Delivery, Digest, Epoch, Era, Evidence, Height, LedgerId,
    Pause, Sequence, Submission, canonical,
};

use crate::LedgerError;

/// How many of one source's handovers are in a page of [`Destination::trusted_certificates`].
pub const HANDOVERS_PER_PAGE: usize = 16;

/// How many stored blocks [`Destination::past_checkpoints`] reads at a time.
pub const BLOCKS_PER_SCAN: u32 = 16;

/// A checkpoint's place and digest, which suffice to compare it with its source's header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckpointId {
    /// The source.
    pub source: LedgerId,
    /// The source's era.
    pub era: Era,
    /// The height in that era.
    pub height: Height,
    /// The checkpoint's digest.
    pub digest: Digest,
}

canonical!(struct CheckpointId { source, era, height, digest });

impl From<&Checkpoint> for CheckpointId {
    fn from(it: &Checkpoint) -> Self {
        Self { source: it.source, era: it.era, height: it.height, digest: it.digest() }
    }
}

/// A delivery with at least this many bytes of messages is submitted alone, not in a bundle.
pub const LARGE_DELIVERY: usize = 128 << 10;

/// The state of one inbound lane, which at least one honest replica has reached. The numbers
/// decrease only when replicas lag, or after a governance recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InboundLane {
    /// The ledger that sends on this lane.
    pub source: LedgerId,
    /// The next sequence number to apply. All earlier messages are applied.
    pub cursor: Sequence,
    /// The era of the source that the destination has adopted.
    pub era: Era,
    /// The epoch of the source's newest committee that the destination has followed.
    pub epoch: Epoch,
    /// How many of the destination's own messages the source has acknowledged.
    pub acknowledged: u64,
    /// How many of those are acknowledged with every refusal of them received.
    pub settled: u64,
    /// Whether evidence has frozen the lane.
    pub frozen: bool,
    /// Why the lane is paused, if it is. A paused lane accepts everything except deliveries.
    pub paused: Option<Pause>,
}

/// An item of [`Destination::inbound`].
#[derive(Clone, Debug)]
pub enum InboundEvent {
    /// The state of a lane. It is sent once for each lane at the start, again after an outage of
    /// the destination, and on every change.
    Lane(InboundLane),
    /// A certificate that some replica says it accepted. **Not verified**, and it may repeat.
    Accepted(Box<Certificate>),
    /// The time of a block that the destination would make now, which f + 1 of a quorum of replicas
    /// have reached. It comes every second or so, to those who ask for certificates.
    Time(u64),
}

/// A ledger's response to a submission.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmitResult {
    /// The submission is valid, and waits for a block.
    Accepted,
    /// The ledger already has the submission, or it would change nothing.
    Redundant,
    /// The delivery starts too far beyond the lane's cursor.
    NotYet,
    /// The ledger is overloaded or unreachable, or its replicas disagree.
    TryLater,
    /// The submission is invalid, for this reason. A governors' order with this result has not been
    /// executed, and never will be.
    Invalid(String),
    /// The ledger does not take this governors' order now, for this reason. That is not final.
    Undecided(String),
}

/// A ledger that receives messages.
#[async_trait]
pub trait Destination: Send + Sync {
    /// Returns the ledger's id.
    fn ledger(&self) -> LedgerId;

    /// Uploads a submission to every replica, and returns when f + 1 agree on the result, or after
    /// a few seconds. The uploads are queued when the future is first polled, and continue if it is
    /// dropped.
    async fn submit(&self, submission: Submission) -> SubmitResult;

    /// Uploads one round's deliveries to every replica: at most one for each lane, and none that is
    /// [large](LARGE_DELIVERY). The replicas do not reply.
    fn send_bundle(&self, deliveries: Vec<Delivery>);

    /// Returns an endless stream of the inbound lanes' states, and of the certificates that the
    /// ledger accepts from the sources in `certificates_of`.
    fn inbound(&self, certificates_of: &[LedgerId]) -> BoxStream<'static, InboundEvent>;

    /// Claims a range of messages from `source`, below `size`, that no other relayer is delivering.
    /// The answer is one replica's advice, so the caller must not wait long for others' ranges.
    async fn claim(
        &self,
        source: LedgerId,
        size: u64,
        max_messages: Option<u64>,
    ) -> Result<Option<Range<Sequence>>, LedgerError>;

    /// Returns the evidence that the ledger has recorded. **Not verified**.
    async fn evidence(&self) -> Result<Vec<Evidence>, LedgerError>;

    /// Returns the certificates that the ledger's light client of `source` relies on: those of its
    /// last delivery, last acknowledgement and last handover, then one `page` of the handovers of
    /// its current era. **Not verified**, and a few may come from a single replica.
    /// An empty `page` asks for the certificates that the ledger accepted most recently instead.
    async fn trusted_certificates(
        &self,
        source: LedgerId,
        page: Range<usize>,
    ) -> Result<Vec<Certificate>, LedgerError>;

    /// Returns the checkpoints of the certificates in some retained blocks from `from` on, and the
    /// height from which to go on. **Not verified**.
    async fn past_checkpoints(
        &self,
        from: Height,
    ) -> Result<(Vec<CheckpointId>, Height), LedgerError>;

    /// Returns those blocks' certificates of the checkpoint with this `digest`. **Not verified**.
    async fn past_certificates(
        &self,
        from: Height,
        digest: Digest,
    ) -> Result<Vec<Certificate>, LedgerError>;

    /// Returns the handover through which the ledger learnt the committee of `epoch` in an `era` of
    /// `source`, which may be the ledger itself. For the era's first epoch, or an earlier one, it
    /// returns the recovery that began the era. **Not verified**.
    async fn chain_link(
        &self,
        source: LedgerId,
        era: Era,
        epoch: Epoch,
    ) -> Result<Option<Chain>, LedgerError>;
}
