//! The monitor's request to a source for the data that could refute a certificate, and the source's
//! response.

use std::{collections::BTreeSet, ops::Range};

use tidewater_protocol::{
    BatchWithProof, Checkpoint, LedgerId, Narrow, Sequence, TreeHead, VerifiedCertificate,
    VerifiedHeader,
};

/// A request for the data that could refute a valid certificate that is not known to be true.
#[derive(Clone, Debug)]
pub struct EvidenceRequest {
    /// The suspect certificate. The caller fetches the source's header at its height.
    pub suspect: VerifiedCertificate,
    /// The messages to read from the source: each lane's destination, the sequence numbers, and the
    /// true head to prove them under.
    pub reads: Vec<(LedgerId, Range<Sequence>, TreeHead)>,
    /// Whether to fetch the header that ended the suspect's epoch, if the suspect's height is
    /// pruned. Only that header refutes a forged handover at such a height, and the history has it
    /// only for committees on the relayer's chain. Under rules 2 it also has the rows that the true
    /// handover's certificate lacks.
    pub needs_ending: bool,
    /// The true certificate and the header whose heads the reads use. The source moves on
    /// meanwhile, and the answers prove nothing about its later checkpoints.
    pub(super) true_certificate: Option<VerifiedCertificate>,
    pub(super) tip: VerifiedHeader,
    /// The destination whose queue holds the suspect.
    pub(super) destination: Option<LedgerId>,
}

impl EvidenceRequest {
    pub(super) fn new(
        destination: Option<LedgerId>,
        suspect: VerifiedCertificate,
        true_certificate: Option<VerifiedCertificate>,
        tip: VerifiedHeader,
        knows_ending: bool,
    ) -> Self {
        let (claimed, newest) = (suspect.checkpoint(), tip.header());
        let has_ended = claimed.era == newest.era && claimed.epoch < newest.epoch;
        let needs_ending = has_ended
            && if knows_ending { claimed.opening().is_some() } else { claimed.next.is_some() };
        let truths = true_certificate.iter().map(|it| it.checkpoint().clone());
        let truths: BTreeSet<_> = truths.chain([tip.header().checkpoint()]).collect();
        let reads = truths.iter().flat_map(|truth| reads(suspect.checkpoint(), truth)).collect();
        Self { suspect, reads, needs_ending, true_certificate, tip, destination }
    }
}

/// The source's answers to an [`EvidenceRequest`]. Any of them may be missing.
#[derive(Clone, Debug, Default)]
pub struct EvidenceInputs {
    /// The header that is final at the suspect's height.
    pub finality: Option<VerifiedHeader>,
    /// The header that ended the suspect's epoch.
    pub ending: Option<VerifiedHeader>,
    /// The results of the reads that succeeded.
    pub read: Vec<BatchWithProof>,
    /// Whether the source has pruned the suspect's height, and has answered, pruned or refused every read.
    pub pruned: bool,
}

/// For each lane that is longer in `truth`, a read of the first true message beyond the lane of
/// `suspect`.
///
/// That message's proof gives the true root at the suspect's size. A destination that accepted a
/// forgery never acknowledges the message, so the source keeps it however long the monitor was
/// away.
fn reads(suspect: &Checkpoint, truth: &Checkpoint) -> Vec<(LedgerId, Range<Sequence>, TreeHead)> {
    let lanes = suspect.lanes().filter_map(|(to, claimed)| Some((to, (claimed, truth.lane(to)?))));
    let longer = lanes.filter(|(_, (claimed, head))| claimed.size < head.size);
    let read = |(destination, (claimed, head)): (LedgerId, (TreeHead, &TreeHead))| {
        (destination, Sequence(claimed.size)..Sequence(claimed.size + 1), *head)
    };
    longer.map(read).collect()
}
