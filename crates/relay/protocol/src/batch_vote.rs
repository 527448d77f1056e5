//! Batch votes: one Ed25519 signature over the Merkle root of several checkpoints.
//!
//! A validator signs whichever checkpoints it has ready, so validators need not agree on a batch.
//! A signature and a path count as a vote for the checkpoint at the end of that path, and no other
//! checkpoint of the batch has to be shown (protocol.md, section 5).

use alloc::vec::Vec;

use crate::ed25519::verify_together;
use crate::signature_cache::{self, Claim};
use crate::{
    Committee, Digest, MAX_MEMBERS, Signature, SignerBitmap, ValidatorIndex, VerifyError,
    canonical, leaf_hash, node_hash,
};

/// The longest Merkle path. It bounds what a Byzantine signer can add to a certificate.
const MAX_DEPTH: usize = 6;
/// The most checkpoints under one signature.
pub const MAX_BATCH: usize = 1 << MAX_DEPTH;

/// The Merkle path from one checkpoint to the root of its batch. Each step, lowest first, is
/// whether the sibling is on the left, and the sibling's hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BatchPath(pub Vec<(bool, Digest)>);

canonical!(struct BatchPath { 0 <= MAX_DEPTH });

impl BatchPath {
    /// The path of each of at most [`MAX_BATCH`] checkpoints, given their digests.
    pub(crate) fn of_each(checkpoints: &[Digest]) -> Vec<Self> {
        let mut paths = alloc::vec![Self::default(); checkpoints.len()];
        let mut level = Vec::from_iter(checkpoints.iter().map(|it| leaf_hash(&it.0)));
        for depth in 0..MAX_DEPTH {
            for (leaf, path) in paths.iter_mut().enumerate() {
                let node = leaf >> depth;
                path.0.extend(level.get(node ^ 1).map(|sibling| (node & 1 == 1, *sibling)));
            }
            let parent =
                |pair: &[Digest]| pair.get(1).map_or(pair[0], |it| node_hash(&pair[0], it));
            level = level.chunks(2).map(parent).collect();
        }
        paths
    }

    /// The digest that a batch vote signs, given the digest of the checkpoint at the start of this
    /// path.
    pub fn signed_digest(&self, checkpoint: &Digest) -> Digest {
        let root = self.0.iter().fold(leaf_hash(&checkpoint.0), |node, (is_left, sibling)| {
            if *is_left { node_hash(sibling, &node) } else { node_hash(&node, sibling) }
        });
        Digest::tagged("tidewater/batch-vote/1", &root.0)
    }
}

/// The batch votes of validators who signed the same batch.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignatureGroup {
    /// The path from the certificate's checkpoint to the signed root.
    pub path: BatchPath,
    /// Each signer and its signature over that root.
    pub signatures: Vec<(ValidatorIndex, Signature)>,
}

canonical!(struct SignatureGroup { path, signatures <= MAX_MEMBERS });

/// Lists the signatures to verify in `groups`, which must hold exactly one for each of `signers`.
pub(crate) fn claims(
    groups: &[SignatureGroup],
    checkpoint: &Digest,
    signers: &SignerBitmap,
    committee: &Committee,
) -> Result<Vec<Claim>, VerifyError> {
    let (mut found, mut claims) = (SignerBitmap::none(committee.len()), Vec::new());
    for SignatureGroup { path, signatures } in groups {
        // Section 5: no group is empty.
        if signatures.is_empty() {
            return Err(VerifyError::SignersMismatch);
        }
        let digest = path.signed_digest(checkpoint);
        for &(signer, signature) in signatures {
            // Section 5: each signer is a member, and appears once.
            let member = committee.member(signer).ok_or(VerifyError::NoSuchSeat { signer })?;
            if !found.insert(signer) {
                return Err(VerifyError::SignersMismatch);
            }
            claims.push((member.batch_key, digest, signature));
        }
    }
    // Section 5: the groups hold exactly the signers of the bitmap.
    if found != *signers {
        return Err(VerifyError::SignersMismatch);
    }
    // Section 3: only the proof of possession ties a batch key to the BLS key that evidence names.
    committee.check_possession()?;
    Ok(claims)
}

/// Batch-verifies the signatures, except those in the cache. So a signature that appears in the
/// certificates of all sources is verified once.
pub(crate) fn verify_claims(mut claims: Vec<Claim>) -> Result<(), VerifyError> {
    signature_cache::drop_verified(&mut claims);
    claims.sort_unstable();
    claims.dedup();
    // Unlike `verify_batch`, this does not search for the invalid signature. A forger could make us
    // pay for that search.
    match &claims[..] {
        [] => return Ok(()),
        [(key, digest, signature)] => key.verify_raw(&digest.0, signature)?,
        _ => verify_together(&claims).then_some(()).ok_or(VerifyError::BadSignature)?,
    }
    signature_cache::remember_verified(claims);
    Ok(())
}
