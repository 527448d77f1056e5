//! A ledger as those see it who carry messages to it.
//! A [`Destination`] believes no single replica, and waits for no single one.
//! It does not promise that a submission arrives: only [`Destination::inbound`] tells.

use std::ops::Range;

use futures::stream::BoxStream;
use tidewater_net::async_trait;
use tidewater_protocol::{
    Certificate, Chain, Delivery, Epoch, Era, Evidence, LedgerId, Pause, Sequence, Submission,
};

use crate::LedgerError;

/// How many of one source's handovers are in a page of [`Destination::trusted_certificates`].
pub const HANDOVERS_PER_PAGE: usize = 16;

/// A delivery with so many bytes of messages travels by itself, and not in a bundle.
pub const LARGE_DELIVERY: usize = 128 << 10;

/// Where one inbound lane stands. At least one honest replica has come this far.
/// The numbers fall only when replicas lag, or when governors recover the lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InboundLane {
    /// The ledger that sends on it.
    pub source: LedgerId,
    /// The sequence number that is awaited: all before it are applied.
    pub cursor: Sequence,
    /// The era of the source that the destination has adopted.
    pub era: Era,
    /// The epoch of the source's newest committee that the destination has followed.
    pub epoch: Epoch,
    /// How many of the destination's own messages it knows the source to have applied.
    pub acknowledged: u64,
    /// Whether evidence has frozen the lane.
    pub frozen: bool,
    /// Why the destination takes no deliveries for now, if it does not. It takes all else.
    pub paused: Option<Pause>,
}

/// News from a destination.
#[derive(Clone, Debug)]
pub enum Inbound {
    /// A lane's standing: each lane's at first, again when the destination is back from an outage,
    /// and whenever it changes.
    Lane(InboundLane),
    /// A certificate that some replica says it accepted. **Not verified**, and it may repeat.
    Accepted(Box<Certificate>),
}

/// What became of a submission.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmitResult {
    /// It waits for a block.
    Taken,
    /// The ledger has it already, or it would change nothing.
    Redundant,
    /// It lies too far beyond the lane's cursor.
    NotYet,
    /// The ledger is overloaded or out of reach, or its replicas disagree.
    TryLater,
    /// It is invalid there, for this reason.
    Refused(String),
}

/// A ledger that receives messages.
#[async_trait]
pub trait Destination: Send + Sync {
    /// Which ledger this is.
    fn ledger(&self) -> LedgerId;

    /// Uploads to every replica, and returns once more agree than may lie, or within seconds.
    /// The uploads are queued when the future is first polled, and go on if it is dropped.
    async fn submit(&self, submission: Submission) -> SubmitResult;

    /// Uploads one round's deliveries to every replica, at most one for each lane and none [large](LARGE_DELIVERY).
    /// There is no verdict.
    fn send_bundle(&self, deliveries: Vec<Delivery>);

    /// The inbound lanes, for ever, and the certificates of these sources that the ledger accepts.
    fn inbound(&self, certificates_of: &[LedgerId]) -> BoxStream<'static, Inbound>;

    /// Asks which messages from `source`, below `size`, nobody else is carrying.
    /// This is one replica's advice: the caller must not let it delay the cursor for long.
    async fn claim(
        &self,
        source: LedgerId,
        size: u64,
    ) -> Result<Option<Range<Sequence>>, LedgerError>;

    /// The evidence that the ledger has recorded. **Not verified**: it is the ledger's word.
    async fn evidence(&self) -> Result<Vec<Evidence>, LedgerError>;

    /// The certificates that the ledger relies on now for the lane from `source`: the one under which
    /// it last applied, that of its last acknowledgement, that of its last handover, and one `page`
    /// of those that it has followed in its era. **Not verified**, and a few may be one replica's word.
    async fn trusted_certificates(
        &self,
        source: LedgerId,
        page: Range<usize>,
    ) -> Result<Vec<Certificate>, LedgerError>;

    /// The one link by which the ledger came to know the committee of `epoch` in an `era` of `source`,
    /// which may be itself. That is a handover, or what began the era if `epoch` is its first or an
    /// earlier one. **Not verified**: it is the ledger's word.
    async fn chain_link(
        &self,
        source: LedgerId,
        era: Era,
        epoch: Epoch,
    ) -> Result<Option<Chain>, LedgerError>;
}
