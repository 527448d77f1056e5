//! A destination's own word that it will never credit a transfer (protocol.md, rule 8.7).

use crate::{BatchWithProof, ConsistencyProof, JointConfirmation, canonical};

/// An unverified proof that lets a closed lane's claim be paid while the other ledger still runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NonDelivery {
    /// The other ledger's signed header, with the claim's ledger's row and log row.
    pub word: JointConfirmation,
    /// If that header has applied the transfer: its refund alone, proved under the header, and the proof
    /// that the refund's root is a prefix of the transfer's lane.
    pub refund: Option<(BatchWithProof, ConsistencyProof)>,
}

canonical!(struct NonDelivery { word, refund });
