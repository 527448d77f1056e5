//! A proposal for the next committee, approved by a quorum of the sitting one.
//! Members may approve several proposals: the ordering ledger lets only one take effect.

use alloc::vec::Vec;

use crate::{
    Committee, Digest, Encode, Epoch, MAX_MEMBERS, NetworkId, Refusal, Seat, VoteKey,
    VoteSignature, canonical,
};

/// A request that `next` succeed the committee of `epoch`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Succession {
    /// The ordering ledger's epoch that is to end.
    pub epoch: Epoch,
    /// The proposed committee.
    pub next: Committee,
    /// The approving seats of the sitting committee, ascending, and their signatures.
    pub approvals: Vec<(Seat, VoteSignature)>,
}

canonical!(struct Succession { epoch, next, approvals <= MAX_MEMBERS });

impl Succession {
    /// A proposal that nobody has approved yet.
    pub fn new(epoch: Epoch, next: Committee) -> Self {
        Self { epoch, next, approvals: Vec::new() }
    }

    /// What a member signs. Unlike the committee's digest, it covers the addresses.
    pub fn digest(&self, network: NetworkId) -> Digest {
        Digest::tagged("tidewater/succession/1", &(network, self.epoch, &self.next).to_bytes())
    }

    /// Adds the approval of the member in `seat`.
    pub fn approve(&mut self, network: NetworkId, seat: Seat, key: &VoteKey) {
        self.approvals.retain(|(other, _)| *other != seat);
        self.approvals.push((seat, key.sign(&self.digest(network))));
        self.approvals.sort_by_key(|(seat, _)| *seat);
    }

    /// Checks that a quorum of `sitting` approved, and that the proposed committee is sound.
    /// The caller checks that `sitting` is the committee of `self.epoch`.
    pub fn verify(&self, network: NetworkId, sitting: &Committee) -> Result<(), Refusal> {
        if !self.approvals.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Refusal::SignersOutOfOrder);
        }
        let (found, needed) = (self.approvals.len(), sitting.quorum());
        let sum = VoteSignature::sum(self.approvals.iter().map(|(_, signature)| signature));
        let sum =
            sum.filter(|_| found >= needed).ok_or(Refusal::TooFewSigners { found, needed })?;
        sitting.verify(
            &self.digest(network),
            self.approvals.iter().map(|(seat, _)| *seat),
            &sum,
        )?;
        self.next.inherit_possession(sitting);
        self.next.check_possession()
    }
}
