//! One validator's signature over a checkpoint.
//! Signing here is only arithmetic: the validator must journal the checkpoint first.

use crate::{Checkpoint, Committee, Refusal, Seat, VoteKey, VoteSignature, canonical};

/// A claim that the member in `seat` signed `checkpoint`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    /// What was signed.
    pub checkpoint: Checkpoint,
    /// The signer's seat in the checkpoint's committee.
    pub seat: Seat,
    /// The signature over the checkpoint's digest.
    pub signature: VoteSignature,
}

canonical!(struct Vote { checkpoint, seat, signature });

impl Vote {
    /// Signs `checkpoint`.
    pub fn sign(checkpoint: Checkpoint, seat: Seat, key: &VoteKey) -> Self {
        Self { signature: key.sign(&checkpoint.digest()), checkpoint, seat }
    }

    /// Checks that the checkpoint names `committee`, and that its member in the seat signed.
    pub fn verify(&self, committee: &Committee) -> Result<(), Refusal> {
        self.checkpoint.check_committee(committee)?;
        committee.verify(&self.checkpoint.digest(), [self.seat], &self.signature)
    }
}
