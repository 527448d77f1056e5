//! Votes: one validator's BLS or batch signature over a checkpoint (protocol.md, section 5).
//!
//! Both kinds count alike as evidence. The functions here only compute signatures: the validator
//! must first apply [`crate::SigningHistory`], and sync its write-ahead log before a vote leaves.

use alloc::vec;
use alloc::vec::Vec;

use crate::batch_vote::verify_claims;
use crate::{
    BatchPath, Checkpoint, Committee, MAX_BATCH, Signature, ValidatorIndex, VerifyError, VoteKey,
    VoteSignature, canonical,
};

/// An unverified vote of one validator for `checkpoint`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    /// The signed checkpoint.
    pub checkpoint: Checkpoint,
    /// The signer's index in the checkpoint's committee.
    pub signer: ValidatorIndex,
    /// The signature.
    pub signature: CheckpointSignature,
}

canonical!(struct Vote { checkpoint, signer, signature });

/// The two ways in which a validator signs a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CheckpointSignature {
    /// BLS over the checkpoint's digest. It is slow to make and check, and can be aggregated.
    Bls(VoteSignature),
    /// Ed25519 over the root of a batch, with the checkpoint's path to that root.
    Batch(BatchPath, Signature),
}

canonical!(enum CheckpointSignature { 0 => Bls(signature), 1 => Batch(path, signature) });

impl CheckpointSignature {
    /// The signature, if it is a BLS one.
    pub fn bls(&self) -> Option<&VoteSignature> {
        match self {
            Self::Bls(signature) => Some(signature),
            Self::Batch(..) => None,
        }
    }
}

impl Vote {
    /// Signs `checkpoint` with BLS.
    pub fn sign(checkpoint: Checkpoint, signer: ValidatorIndex, key: &VoteKey) -> Self {
        let signature = CheckpointSignature::Bls(key.sign(&checkpoint.digest()));
        Self { checkpoint, signer, signature }
    }

    /// Signs all `entries` with one Ed25519 signature for every [`MAX_BATCH`] of them.
    pub fn sign_batch(entries: &[(Checkpoint, ValidatorIndex)], key: &VoteKey) -> Vec<Self> {
        let mut votes = Vec::with_capacity(entries.len());
        for batch in entries.chunks(MAX_BATCH) {
            let digests = Vec::from_iter(batch.iter().map(|(checkpoint, _)| checkpoint.digest()));
            let paths = BatchPath::of_each(&digests);
            let signature = key.batch_key().sign_digest(&paths[0].signed_digest(&digests[0]));
            votes.extend(batch.iter().cloned().zip(paths).map(|((checkpoint, signer), path)| {
                Self { checkpoint, signer, signature: CheckpointSignature::Batch(path, signature) }
            }));
        }
        votes
    }

    /// Checks that the checkpoint names `committee`, and that the signer's signature is valid.
    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        // Section 5: the checkpoint names this committee.
        self.checkpoint.check_committee(committee)?;
        let (digest, signer) = (self.checkpoint.digest(), self.signer);
        match &self.signature {
            CheckpointSignature::Bls(signature) => committee.verify(&digest, [signer], signature),
            CheckpointSignature::Batch(path, signature) => {
                let member = committee.member(signer).ok_or(VerifyError::NoSuchSeat { signer })?;
                // Section 3: only the proof of possession ties a batch key to the BLS key that
                // evidence names.
                committee.check_possession()?;
                verify_claims(vec![(member.batch_key, path.signed_digest(&digest), *signature)])
            }
        }
    }
}
