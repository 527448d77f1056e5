//! A ledger as those see it who carry messages away from it.
//! Whatever a [`Source`] yields, it has verified, unless the item's documentation says otherwise.
//! It promises no answer: a ledger may be down, behind, or have pruned what is asked for.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::stream::BoxStream;
use tidewater_net::async_trait;
use tidewater_protocol::{
    BatchWithProof, Committee, CommitteeChange, ConsistencyProof, Epoch, Genesis, Handover, Height,
    LedgerId, RecoveryProof, Sequence, TreeHead, VerifiedHeader,
};

/// Why a ledger gave no answer. Every call gives up within seconds.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    /// A quorum of replicas said so, and none had it. Asking again later may succeed.
    #[error("the ledger has not come that far yet")]
    NotYet,
    /// More replicas said so than may lie, and none had it.
    #[error("too old to know: the ledger has pruned its records from that time")]
    Pruned,
    /// Too few answered, or too few truthfully. It may have happened, or it may not.
    #[error("cannot tell, for want of a usable answer: {0}")]
    Unavailable(String),
}

/// A final checkpoint, with what saves its reader a round trip.
#[derive(Clone, Debug)]
pub struct CheckpointUpdate {
    /// The checkpoint's block.
    pub finality: VerifiedHeader,
    /// By destination, proof that each lane extends its head in the item that the same stream
    /// yielded last. Absent in the first item, and whenever checkpoints were skipped.
    pub growth: Option<Vec<ConsistencyProof>>,
    /// The messages that lanes gained, under this checkpoint's heads. Any may be missing.
    pub excerpts: Vec<BatchWithProof>,
}

/// A handover that is final on its source, where its certificate is not yet.
#[derive(Clone, Debug)]
pub struct AwaitedHandover {
    /// The handover's block.
    pub finality: VerifiedHeader,
    /// The committee that its header names as the next.
    pub next: Committee,
}

/// The most epochs in one answer of [`Source::handovers`].
pub const EPOCHS_PER_READ: usize = 4;

/// Some of a source's changes of committee.
#[derive(Clone, Debug, Default)]
pub struct Handovers {
    /// Those whose certificate is final on the source, oldest first. That is never one replica's word:
    /// validators erase keys on it. The signatures are **not verified**, since only the holder of
    /// the committee before can do that.
    pub certified: Vec<Handover>,
    /// Those that await their certificate, oldest first.
    pub awaited: Vec<AwaitedHandover>,
    /// The validators' decisions that the source has carried out, in any era, oldest first. **Not verified**.
    pub changes: Vec<CommitteeChange>,
    /// What began the era, unless it is era 0. Verified, but for its proofs of possession.
    pub recoveries: Vec<RecoveryProof>,
}

/// A ledger that sends messages.
#[async_trait]
pub trait Source: Send + Sync {
    /// Which ledger this is.
    fn ledger(&self) -> LedgerId;

    /// The newest checkpoint, then later ones, at rising heights within each era, and for ever.
    /// Checkpoints are skipped only if the reader is slow or was cut off.
    fn checkpoints(&self, with_excerpts: bool) -> BoxStream<'static, CheckpointUpdate>;

    /// The newest final block, which need not be a checkpoint. Its time refutes a certificate for a
    /// height that never came, even while the ledger is idle.
    async fn newest(&self) -> Result<VerifiedHeader, LedgerError> {
        let newest = futures::StreamExt::next(&mut self.checkpoints(false)).await;
        newest.map(|it| it.finality).ok_or(LedgerError::NotYet)
    }

    /// The block that is final at `height`.
    async fn final_at(&self, height: Height) -> Result<VerifiedHeader, LedgerError>;

    /// Proof that the lane to `destination` at `new` extends the same lane at `old`.
    /// There is none if either head is not the ledger's own.
    async fn consistency(
        &self,
        destination: LedgerId,
        old: TreeHead,
        new: TreeHead,
    ) -> Result<ConsistencyProof, LedgerError>;

    /// Messages to `destination`, proven under `head`: the first of `sequences`, and as many of
    /// the others as fit in about `max_bytes`.
    async fn read(
        &self,
        destination: LedgerId,
        sequences: Range<Sequence>,
        head: TreeHead,
        max_bytes: usize,
    ) -> Result<BatchWithProof, LedgerError>;

    /// The current era's recovery, and its first [`EPOCHS_PER_READ`] handovers from epoch `from` on.
    async fn handovers(&self, from: Epoch) -> Result<Handovers, LedgerError>;
}

/// The ledgers that a request's `sources` field chooses: those that it names, or all if it names none.
pub fn chosen_sources(genesis: &Genesis, named: &[u32]) -> BTreeSet<LedgerId> {
    let is_named = |ledger: &LedgerId| named.is_empty() || named.contains(&ledger.0.into());
    genesis.ledger_ids().filter(is_named).collect()
}
