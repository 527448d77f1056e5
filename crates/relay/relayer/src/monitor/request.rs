//! What the monitor needs from a source to judge a certificate, and what it got.

use std::{collections::BTreeSet, ops::Range};

use tidewater_protocol::{
    BatchWithProof, Checkpoint, LedgerId, Sequence, TreeHead, VerifiedCertificate, VerifiedHeader,
};

/// A request for what could refute a valid certificate that is not known to be true.
#[derive(Clone, Debug)]
pub struct EvidenceRequest {
    /// The suspect. Ask its source for the header at its height.
    pub suspect: VerifiedCertificate,
    /// Messages to read from the source: the lane's destination, their numbers, and a true head.
    pub reads: Vec<(LedgerId, Range<Sequence>, TreeHead)>,
    /// Whether to ask, if that height is pruned, for the header that ended the suspect's epoch.
    /// Nothing else contradicts a forged handover there, and the roster has only those of its own chain.
    pub needs_ending: bool,
    /// The true certificate and the tip under which those are read. The source moves on meanwhile,
    /// and the answers prove nothing about its later checkpoints.
    pub(super) rival: Option<VerifiedCertificate>,
    pub(super) tip: VerifiedHeader,
    /// Whose queue the suspect is in.
    pub(super) destination: Option<LedgerId>,
}

impl EvidenceRequest {
    pub(super) fn new(
        destination: Option<LedgerId>,
        suspect: VerifiedCertificate,
        rival: Option<VerifiedCertificate>,
        tip: VerifiedHeader,
        knows_ending: bool,
    ) -> Self {
        let (claimed, newest) = (suspect.checkpoint(), tip.header());
        let has_ended = claimed.era == newest.era && claimed.epoch < newest.epoch;
        let needs_ending = claimed.next.is_some() && has_ended && !knows_ending;
        let truths = rival.iter().map(|it| it.checkpoint().clone());
        let truths: BTreeSet<_> = truths.chain([tip.header().checkpoint()]).collect();
        let reads = truths.iter().flat_map(|truth| reads(suspect.checkpoint(), truth)).collect();
        Self { suspect, reads, needs_ending, rival, tip, destination }
    }
}

/// The source's answers to an [`EvidenceRequest`]. Any may be missing.
#[derive(Clone, Debug, Default)]
pub struct EvidenceInputs {
    /// The header that is final at the suspect's height.
    pub finality: Option<VerifiedHeader>,
    /// The header that ended the suspect's epoch.
    pub ending: Option<VerifiedHeader>,
    /// The answers to the reads.
    pub read: Vec<BatchWithProof>,
    /// Whether the source has pruned that height, and answered or pruned every read.
    pub pruned: bool,
}

/// For each lane that is longer in `truth`, the first true message beyond the lane of `suspect`.
///
/// Its proof gives the true root at the suspect's size. A destination that took a forgery never
/// acknowledges that message, so the source keeps it however long the monitor was away.
fn reads(suspect: &Checkpoint, truth: &Checkpoint) -> Vec<(LedgerId, Range<Sequence>, TreeHead)> {
    let lanes = (0..=u16::MAX).map(LedgerId).zip(suspect.outbound.iter().zip(&truth.outbound));
    let longer = lanes.filter(|(_, (claimed, head))| claimed.size < head.size);
    let read = |(destination, (claimed, head)): (LedgerId, (&TreeHead, &TreeHead))| {
        (destination, Sequence(claimed.size)..Sequence(claimed.size + 1), *head)
    };
    longer.map(read).collect()
}
