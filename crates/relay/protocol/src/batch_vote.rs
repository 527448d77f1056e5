//! Batch votes: one Ed25519 signature over the Merkle root of several checkpoints.
//!
//! A validator signs whichever checkpoints it has ready, so validators need not agree on a batch.
//! A signature and a path count as a vote for the checkpoint at the end of that path, and no other
//! checkpoint of the batch has to be shown (protocol.md, section 5).

use alloc::vec::Vec;

use crate::ed25519::verify_together;
use crate::{
    Committee, Digest, MAX_MEMBERS, Signature, SignerBitmap, ValidatorIndex, VerifyError,
    VerifyingKey, canonical, leaf_hash, node_hash, signature_cache,
};

/// The longest path. It bounds what a faulty signer can add to a certificate.
const MAX_DEPTH: usize = 6;
/// The most checkpoints under one signature.
pub const MAX_BATCH: usize = 1 << MAX_DEPTH;

/// The Merkle path from one checkpoint to the root of its batch: each sibling, lowest first,
/// after whether it is on the left.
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

    /// What a validator signed, if this path leads from the checkpoint with this digest.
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
    /// From the certificate's checkpoint to the root that they signed.
    pub path: BatchPath,
    /// Their signatures, which are the same for every checkpoint of that batch.
    pub signatures: Vec<(ValidatorIndex, Signature)>,
}

canonical!(struct SignatureGroup { path, signatures <= MAX_MEMBERS });

/// A key, the digest that it is said to have signed, and the signature.
pub(crate) type Claim = (VerifyingKey, Digest, Signature);

/// The claims of `groups`, which must hold one signature for each of `signers` and nothing else.
pub(crate) fn claims(
    groups: &[SignatureGroup],
    checkpoint: &Digest,
    signers: &SignerBitmap,
    committee: &Committee,
) -> Result<Vec<Claim>, VerifyError> {
    let (mut found, mut claims) = (SignerBitmap::none(committee.len()), Vec::new());
    for SignatureGroup { path, signatures } in groups {
        if signatures.is_empty() {
            return Err(VerifyError::SignersMismatch);
        }
        let digest = path.signed_digest(checkpoint);
        for &(signer, signature) in signatures {
            let member = committee.member(signer).ok_or(VerifyError::NoSuchSeat { signer })?;
            if !found.insert(signer) {
                return Err(VerifyError::SignersMismatch);
            }
            claims.push((member.batch_key, digest, signature));
        }
    }
    if found != *signers {
        return Err(VerifyError::SignersMismatch);
    }
    // Only the proof of possession ties a batch key to the BLS key that evidence names.
    committee.check_possession()?;
    Ok(claims)
}

/// Checks every claim in one batch, except those that this process has verified lately.
/// So the certificates of all sources in a round cost one check of each validator's signature.
pub(crate) fn verify_claims(mut claims: Vec<Claim>) -> Result<(), VerifyError> {
    signature_cache::drop_verified(&mut claims);
    claims.sort_unstable();
    claims.dedup();
    // Unlike `verify_batch`, it does not go on to find the false one, which a forger would make us pay for.
    match &claims[..] {
        [] => return Ok(()),
        [(key, digest, signature)] => key.verify_raw(&digest.0, signature)?,
        _ => verify_together(&claims).then_some(()).ok_or(VerifyError::BadSignature)?,
    }
    signature_cache::remember_verified(claims);
    Ok(())
}
