//! Votes: one validator's BLS or batch signature over a checkpoint (protocol.md, section 5).
//!
//! Both kinds count alike as evidence. The functions here only compute signatures: the validator
//! must first apply [`crate::SigningHistory`], and sync its write-ahead log before a vote leaves.

use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;

use crate::batch_vote::verify_claims;
use crate::node_encoding::signed_value;
use crate::{
    BatchPath, Checkpoint, DecodeError, Digest, Encode, Reader, Rules, Signature, Signers,
    ValidatorIndex, VerifyError, Versioned, VoteKey, VoteSignature, max_batch,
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

signed_value!(Vote { checkpoint, signer, signature });

/// The two ways in which a validator signs a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CheckpointSignature {
    /// BLS, which is slow to make and check, and can be aggregated.
    Bls(BatchPath, VoteSignature),
    /// Ed25519 over the root of a batch, with the checkpoint's path to that root.
    Batch(BatchPath, Signature),
}

impl CheckpointSignature {
    /// The signature, if it is a BLS one.
    pub fn bls(&self) -> Option<&VoteSignature> {
        match self {
            Self::Bls(_, signature) => Some(signature),
            Self::Batch(..) => None,
        }
    }

    /// The way from the checkpoint to the signed digest.
    pub fn path(&self) -> &BatchPath {
        let (Self::Bls(path, _) | Self::Batch(path, _)) = self;
        path
    }
}

impl Vote {
    /// Signs `checkpoint` alone, with BLS.
    pub fn sign(checkpoint: Checkpoint, signer: ValidatorIndex, key: &VoteKey) -> Self {
        let path = BatchPath::alone(checkpoint.rules());
        let digest = path.signed_digest(&checkpoint.digest()).expect("the path is our own");
        Self { checkpoint, signer, signature: CheckpointSignature::Bls(path, key.sign(&digest)) }
    }

    /// Signs all `entries` with one Ed25519 signature for every [`max_batch`] of one form. The votes are
    /// in the order of the entries.
    pub fn sign_batch(entries: &[(Checkpoint, ValidatorIndex)], key: &VoteKey) -> Vec<Self> {
        let sign = |digest: &Digest| key.batch_key().sign_digest(digest);
        Self::sign_batches(entries, sign, CheckpointSignature::Batch)
    }

    /// Like [`sign_batch`](Self::sign_batch), with BLS (rule 3.13). Rules 1 have no such batches, so
    /// each of their checkpoints gets a signature of its own, after the others.
    pub fn sign_bls_batch(entries: &[(Checkpoint, ValidatorIndex)], key: &VoteKey) -> Vec<Self> {
        let (old, new): (Vec<_>, Vec<_>) =
            entries.iter().cloned().partition(|(it, _)| it.rules() == Rules::ONE);
        let mut votes =
            Self::sign_batches(&new, |digest| key.sign(digest), CheckpointSignature::Bls);
        votes.extend(old.into_iter().map(|(it, signer)| Self::sign(it, signer, key)));
        votes
    }

    fn sign_batches<S: Clone>(
        entries: &[(Checkpoint, ValidatorIndex)],
        sign: impl Fn(&Digest) -> S,
        wrap: fn(BatchPath, S) -> CheckpointSignature,
    ) -> Vec<Self> {
        let keys = Vec::from_iter(entries.iter().map(|(it, _)| (it.rules(), it.digest())));
        // Rule 3.12: a batch has one form, and under rules 2 its digests strictly ascend.
        let mut ordered = keys.clone();
        ordered.sort_by_key(|&(rules, digest)| (rules, (rules != Rules::ONE).then_some(digest)));
        ordered.dedup_by(|a, b| a == b && a.0 != Rules::ONE);
        let mut signatures = BTreeMap::new();
        for batch in
            ordered.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.chunks(max_batch(it[0].0)))
        {
            let digests = Vec::from_iter(batch.iter().map(|(_, digest)| *digest));
            let paths = BatchPath::of_each(batch[0].0, &digests);
            let signature =
                sign(&paths[0].signed_digest(&digests[0]).expect("the path is our own"));
            signatures.extend(
                digests.into_iter().zip(paths.into_iter().map(|it| wrap(it, signature.clone()))),
            );
        }
        let vote = |((checkpoint, signer), (_, digest))| Self {
            checkpoint,
            signer,
            signature: signatures[&digest].clone(),
        };
        entries.iter().cloned().zip(keys).map(vote).collect()
    }

    /// Checks that the checkpoint names `committee`, and that the signer's signature is valid.
    pub fn verify(&self, committee: &Signers) -> Result<(), VerifyError> {
        // Section 5: the checkpoint names this committee.
        self.checkpoint.check_committee(committee)?;

        let digest = self.signature.path().signed_digest(&self.checkpoint.digest())?;
        let signer = self.signer;
        match &self.signature {
            CheckpointSignature::Bls(_, signature) => {
                committee.verify(&digest, [signer], signature)
            }
            CheckpointSignature::Batch(_, signature) => {
                let member = committee.member(signer).ok_or(VerifyError::NoSuchSeat { signer })?;
                // Section 3: only the proof of possession ties a batch key to the BLS key that
                // evidence names.
                committee.check_possession()?;
                verify_claims(vec![(digest, member.batch_key, *signature)])
            }
        }
    }

    /// Writes all that follows the checkpoint.
    fn encode_signatures(&self, out: &mut Vec<u8>) {
        let (is_ed25519, path) = (self.signature.bls().is_none(), self.signature.path());
        match self.rules() {
            Rules::ONE => (self.signer, is_ed25519, path).encode(out),
            _ => (self.signer, path, is_ed25519).encode(out),
        }
        match &self.signature {
            CheckpointSignature::Bls(_, signature) => signature.encode(out),
            CheckpointSignature::Batch(_, signature) => signature.encode(out),
        }
    }

    fn decode_signatures(checkpoint: Checkpoint, reader: &mut Reader) -> Result<Self, DecodeError> {
        let (rules, signer) = (checkpoint.rules(), reader.read()?);
        let signature = match (BatchPath::decode_bls(rules, reader)?, reader.read()?) {
            (path, false) => CheckpointSignature::Bls(path, reader.read()?),
            (BatchPath::Direct, true) => {
                CheckpointSignature::Batch(BatchPath::decode(rules, reader)?, reader.read()?)
            }
            (path, true) => CheckpointSignature::Batch(path, reader.read()?),
        };
        Ok(Self { checkpoint, signer, signature })
    }
}
