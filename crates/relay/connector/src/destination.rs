//! The interface through which relayers and monitors use a ledger that receives messages.
//!
//! A [`Destination`] neither trusts nor waits for any single replica. A submission may be lost:
//! only [`Destination::inbound`] shows what the ledger has applied.

use std::ops::Range;

use futures::stream::BoxStream;
use tidewater_net::async_trait;
use tidewater_protocol::{
    Certificate, Chain, Checkpoint, Committee, Delivery, Digest, Epoch, Era, Evidence, Height,
    LedgerId, MessageBatch, Pause, Revision, Sequence, Submission, canonical,
};

use crate::LedgerError;

/// How many of one source's handovers are in a page of [`Destination::trusted_certificates`].
pub const HANDOVERS_PER_PAGE: usize = 16;

/// How many stored blocks [`Destination::past_checkpoints`] reads at a time.
pub const BLOCKS_PER_SCAN: u32 = 16;

/// How many sources' light clients one request for [`Destination::kept_checkpoints`] reads.
pub const SOURCES_PER_PAGE: usize = 32;

/// The most checkpoints of one source in [`Destination::kept_checkpoints`].
pub const MAX_KEPT_CHECKPOINTS: usize = 1024;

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
/// The approximate number of message bytes that one read of a backlog fetches. It leaves room for a
/// whole chunk of ordinary messages, which have 192 bytes on average.
pub const CHUNK_BYTES: usize = 1792 << 10;
/// A grant reserves no more messages than fill this many reads, however many it names.
pub const READS_PER_GRANT: u64 = 2;

/// How many messages like those of `batch` fill a read of [`CHUNK_BYTES`].
pub fn messages_per_read(batch: &MessageBatch) -> u64 {
    (batch.len() as u64 * CHUNK_BYTES as u64 / batch.packed().len().max(1) as u64).max(1)
}

/// The state of one inbound lane, which at least one honest replica has reached. The numbers
/// decrease only when replicas lag, or after a governance recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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
    /// How many of the applied messages the source has confirmed.
    pub confirmed: u64,
    /// How many of the destination's own messages the source has confirmed, in the current eras of both.
    pub confirmed_sent: u64,
    /// Whether the source's next acknowledgement would end a wait at the destination, or prevent one.
    pub awaits_acknowledgement: bool,
    /// The same for the source's next confirmation.
    pub awaits_confirmation: bool,
    /// Whether this lane and its reverse take no new send, and close once they are drained.
    pub closing: bool,
    /// Whether evidence has frozen the lane.
    pub frozen: bool,
    /// Why the lane is paused, if it is. A paused lane accepts everything except deliveries.
    pub paused: Option<Pause>,
}

impl InboundLane {
    /// Whether the destination has closed this lane and its reverse for good.
    pub fn is_closed(&self) -> bool {
        self.paused == Some(Pause::Closed)
    }

    /// Whether the destination takes no certificate and no confirmation from the source.
    pub fn is_stopped(&self) -> bool {
        self.frozen || self.is_closed()
    }
}

/// An item of [`Destination::inbound`].
#[derive(Clone, Debug)]
pub enum InboundEvent {
    /// The state of a lane. It is sent once for each lane at the start, again after an outage of
    /// the destination, and on every change.
    Lane(InboundLane),
    /// The checkpoint of a certificate that some replica says was valid in the block at this height.
    /// **Not verified**, and it may repeat.
    Accepted(CheckpointId, Height),
    /// Certificates that were accepted from this height until now may not have been reported. It is
    /// sent at the start too.
    Missed(Height),
    /// No replica is connected any more.
    Unreachable,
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

    /// Uploads one round's deliveries to every replica: no more than there are lanes, and none that is
    /// [large](LARGE_DELIVERY). The replicas do not reply.
    fn send_bundle(&self, deliveries: Vec<Delivery>);

    /// Returns whether f + 1 replicas have applied or queued every message from `source` before `end`.
    /// The question travels behind all earlier bundles, so none of those is still on its way when the
    /// answer comes. Without an answer in a few seconds, the result is false.
    async fn probe(&self, source: LedgerId, end: Sequence) -> bool;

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

    /// Returns the revisions that came with the recorded dispute of this `id`, if any did (protocol.md,
    /// rule 10.6). **Not verified**.
    async fn revisions_of_dispute(&self, id: Digest) -> Result<Vec<Revision>, LedgerError>;

    /// Returns the certificates that the ledger's light client of `source` relies on: those of its
    /// last delivery, last acknowledgement and last handover, then one `page` of the handovers of
    /// its current era. **Not verified**, and a few may come from a single replica.
    /// An empty `page` asks for the certificates that the ledger accepted most recently instead.
    async fn trusted_certificates(
        &self,
        source: LedgerId,
        page: Range<usize>,
    ) -> Result<Vec<Certificate>, LedgerError>;

    /// Returns the checkpoints of the certificates that all of the ledger's light clients keep, as of
    /// this call or later. For each source, the three that its state rests on come first. **Not verified**.
    async fn kept_checkpoints(&self) -> Result<Vec<CheckpointId>, LedgerError>;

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

    /// The committee that this ledger has trusted for `epoch` of an `era` of `source`.
    async fn followed_committee(
        &self,
        source: LedgerId,
        era: Era,
        epoch: Epoch,
    ) -> Result<Option<Committee>, LedgerError>;
}
