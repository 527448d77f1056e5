//! The interface through which validators, relayers and monitors read a ledger that sends messages.
//!
//! Everything that a [`Source`] returns is verified, unless its documentation says otherwise. Any
//! call may fail: the ledger may be down or behind, or may have pruned the data.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::stream::BoxStream;
use tidewater_net::async_trait;
use tidewater_protocol::{
    AppliedChange, BatchWithProof, Committee, CommitteeChange, ConsistencyProof, Epoch, Handover,
    Height, LedgerId, MAX_LEDGERS, RecoveryProof, Sequence, TreeHead, VerifiedHeader,
};

/// Why a ledger gave no answer. Every call gives up within seconds.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    /// A quorum of replicas have not reached it. A later request may succeed.
    #[error("the ledger has not come that far yet")]
    NotYet,
    /// At least f + 1 replicas have pruned it, and none had it.
    #[error(
        "too old to know: the ledger has pruned its records from that time, unless a restore has lost them"
    )]
    Pruned,
    /// Too few replicas gave a valid reply, so it is unknown whether the thing exists.
    #[error("cannot tell, for want of a usable answer: {0}")]
    Unavailable(String),
    /// At least f + 1 replicas do not let this key read it. The text says which key to list where.
    #[error("not allowed to read: {0}")]
    Refused(String),
}

/// A final checkpoint, with attachments that save its reader a round trip.
#[derive(Clone, Debug)]
pub struct CheckpointUpdate {
    /// The checkpoint's header.
    pub finality: VerifiedHeader,
    /// For each destination, a proof that its lane extends the lane in the stream's previous item.
    /// It is absent in the first item, and whenever checkpoints were skipped.
    pub consistency_proofs: Option<Vec<ConsistencyProof>>,
    /// The messages that each lane gained, proved under this checkpoint. Any lane may be missing.
    pub batches: Vec<BatchWithProof>,
}

/// A handover whose header is final on its source, but whose certificate is not yet.
#[derive(Clone, Debug)]
pub struct AwaitedHandover {
    /// The handover's header.
    pub finality: VerifiedHeader,
    /// The committee that its header names as the next.
    pub next: Committee,
}

/// The most epochs in one answer of [`Source::handovers`].
pub const EPOCHS_PER_READ: usize = 4;
/// In a congested network, a busy source may let a power of two of ticks pass between its checkpoints, up
/// to this many.
pub const MAX_CHECKPOINT_STRIDE: u64 = 8;

/// Some of a source's changes of committee.
#[derive(Clone, Debug, Default)]
pub struct Handovers {
    /// The handovers whose certificate is final on the source, oldest first. At least f + 1
    /// replicas list each, because validators erase keys on seeing it. The signatures are **not
    /// verified**, since that needs the previous committee.
    pub certified: Vec<Handover>,
    /// The handovers that still lack a certificate, oldest first.
    pub awaited: Vec<AwaitedHandover>,
    /// The validators' decisions that the source has carried out, in any era, oldest first. **Not verified**.
    pub changes: Vec<CommitteeChange>,
    /// The governance recovery that began the era, unless it is era 0. It is verified, except for
    /// its proofs of possession.
    pub recoveries: Vec<RecoveryProof>,
    /// The change that admitted the source, if it joined after the epoch that was asked for. At least
    /// f + 1 replicas report it. **Not verified**.
    pub admitted_by: Option<AppliedChange>,
}

/// Some messages of one of a source's lanes, and the head to prove them under.
#[derive(Clone, Debug)]
pub struct LaneRange {
    /// The lane's destination.
    pub destination: LedgerId,
    /// The messages' sequence numbers.
    pub sequences: Range<Sequence>,
    /// The head.
    pub head: TreeHead,
}

/// A ledger that sends messages.
#[async_trait]
pub trait Source: Send + Sync {
    /// Returns the ledger's id.
    fn ledger(&self) -> LedgerId;

    /// Returns an endless stream of the newest checkpoint and then later ones, at rising heights
    /// within each era. Checkpoints are skipped only if the reader is slow or was disconnected.
    fn checkpoints(&self, with_messages: bool) -> BoxStream<'static, CheckpointUpdate>;

    /// Like [`Self::checkpoints`] without messages, for a reader that stays. It receives only what has
    /// changed. An item's `consistency_proofs` are empty if its header
    /// [extends](VerifiedHeader::extends) the one before. It does not feed [`Self::find_fork`].
    fn compact_checkpoints(&self) -> BoxStream<'static, CheckpointUpdate> {
        self.checkpoints(false)
    }

    /// Like [`Self::checkpoints`], for a relayer. It need only have the messages to `destinations`, and
    /// of the consistency proofs only that of the trail, which shows that no branch was switched.
    fn checkpoints_for(&self, _destinations: &[LedgerId]) -> BoxStream<'static, CheckpointUpdate> {
        self.checkpoints(true)
    }

    /// Returns two conflicting final headers, if a stream has been sent any since the last call, or
    /// if the replicas show them now. Call it at a fixed rate: each call compares another replica.
    async fn find_fork(&self) -> Option<[VerifiedHeader; 2]> {
        None
    }

    /// Returns the newest final header, which need not be a checkpoint. Its time refutes a
    /// certificate for a height that does not exist, even while the ledger is idle.
    async fn newest(&self) -> Result<VerifiedHeader, LedgerError> {
        let newest = futures::StreamExt::next(&mut self.checkpoints(false)).await;
        newest.map(|it| it.finality).ok_or(LedgerError::NotYet)
    }

    /// Like [`Self::newest`], but on a quorum's word, so that no one replica can make it old.
    async fn newest_of_quorum(&self) -> Result<VerifiedHeader, LedgerError> {
        self.newest().await
    }

    /// Returns the final header at `height`.
    async fn header_at(&self, height: Height) -> Result<VerifiedHeader, LedgerError>;

    /// Returns a proof that the lane to `destination` at `new` extends the same lane at `old`. It
    /// fails if either head is not the ledger's own.
    async fn consistency(
        &self,
        destination: LedgerId,
        old: TreeHead,
        new: TreeHead,
    ) -> Result<ConsistencyProof, LedgerError>;

    /// Returns messages to `destination`, proved under `head`: the first of `sequences`, and as
    /// many more as fit in about `max_bytes`.
    async fn read(
        &self,
        destination: LedgerId,
        sequences: Range<Sequence>,
        head: TreeHead,
        max_bytes: usize,
    ) -> Result<BatchWithProof, LedgerError>;

    /// Like [`Self::read`], but it may wait for minutes while the reply is arriving over a narrow link.
    async fn read_backlog(
        &self,
        destination: LedgerId,
        sequences: Range<Sequence>,
        head: TreeHead,
        max_bytes: usize,
    ) -> Result<BatchWithProof, LedgerError> {
        self.read(destination, sequences, head, max_bytes).await
    }

    /// Reads several lanes with one request, and returns a batch for each of the first of `ranges`. The
    /// list ends where about `max_bytes` are reached, and only its last batch may be incomplete.
    async fn read_lanes(
        &self,
        ranges: &[LaneRange],
        max_bytes: usize,
    ) -> Result<Vec<BatchWithProof>, LedgerError> {
        let Some(first) = ranges.first().cloned() else { return Ok(Vec::new()) };
        Ok(vec![self.read(first.destination, first.sequences, first.head, max_bytes).await?])
    }

    /// Returns the current era's recovery, and its first [`EPOCHS_PER_READ`] handovers from epoch
    /// `from` on.
    async fn handovers(&self, from: Epoch) -> Result<Handovers, LedgerError>;
}

/// Returns the ledgers that a request's `sources` field names, or all ledgers if it is empty. This
/// includes ledgers that have yet to join, because a stream outlasts a join.
pub fn chosen_sources(named: &[u32]) -> BTreeSet<LedgerId> {
    let all = 0..MAX_LEDGERS as u32;
    let chosen = if named.is_empty() { all.clone().collect() } else { named.to_vec() };
    chosen.into_iter().filter(|it| all.contains(it)).map(|it| LedgerId(it as u16)).collect()
}
