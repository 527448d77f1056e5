//! Confirmations: one end's own signed word on a lane, shown to the other end (protocol.md, section
//! 7, "Confirmation").
//!
//! Deliveries rest on the committee alone. Forgetting data does not, since a Byzantine quorum could
//! otherwise destroy what a recovery needs.

use crate::{ConsistencyProof, Genesis, Lane, SignedHeader, TreeHead, VerifyError, canonical};

/// An unverified proof that what a lane's destination applied is what its source sent.
///
/// One end's head is in the signed header. The other's is `head`, which that ledger must recognize.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Confirmation {
    /// The lane.
    pub lane: Lane,
    /// A header of the destination, for the source. Or a header of the source, for the destination.
    pub signed_header: SignedHeader,
    /// The head that the receiving ledger had: of the sent messages, or of the applied ones.
    pub head: TreeHead,
    /// The consistency proof from the applied messages to the sent ones.
    pub proof: ConsistencyProof,
}

canonical!(struct Confirmation { lane, signed_header, head, proof });

impl Confirmation {
    /// Whether the header is the destination's, so that this is for the lane's source.
    pub fn is_for_source(&self) -> bool {
        self.signed_header.header.ledger == self.lane.destination
    }

    /// How many messages this confirms, if it is valid.
    pub fn count(&self) -> u64 {
        self.heads().map_or(0, |(applied, _)| applied.size)
    }

    /// The heads of the applied and of the sent messages.
    fn heads(&self) -> Option<(TreeHead, TreeHead)> {
        let (Lane { source, destination }, header) = (self.lane, &self.signed_header.header);
        if self.is_for_source() {
            Some((*header.applied.get(source.index())?, self.head))
        } else {
            let sent = header.outbound.get(destination.index()).filter(|_| header.ledger == source);
            Some((self.head, *sent?))
        }
    }

    /// Checks the proof and the header's signatures. The caller checks `head` and the eras.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        // Section 7, confirmation: the header is of one end of the lane, and lists the other.
        let (applied, sent) = self.heads().ok_or(VerifyError::WrongLane { found: self.lane })?;
        // Section 7, confirmation: the applied messages are a prefix of the sent ones.
        self.proof.verify(&applied, &sent)?;
        // Section 4: a quorum of that ledger's replicas signed the header.
        self.signed_header.verify(genesis).map(drop)
    }
}
