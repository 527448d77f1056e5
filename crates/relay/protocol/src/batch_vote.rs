//! Batch votes: one signature over the Merkle root of several checkpoints.
//!
//! A validator signs whichever checkpoints it has ready, so validators need not agree on a batch.
//! A signature and a path count as a vote for the checkpoint at the end of that path, and no other
//! checkpoint of the batch has to be shown (protocol.md, section 5).

use alloc::vec::Vec;

use crate::ed25519::verify_together;
use crate::signature_cache::{self, Claim};
use crate::{
    DecodeError, Digest, Encode, IndexedPath, MAX_MEMBERS, MemoryTree, Reader, Rules, Signature,
    SignerBitmap, Signers, ValidatorIndex, VerifyError, leaf_hash, node_hash,
};

/// The longest Merkle path of rules 1. It bounds what a Byzantine signer can add to a certificate.
const MAX_DEPTH: usize = 6;

/// The most checkpoints under one signature.
pub const fn max_batch(rules: Rules) -> usize {
    if matches!(rules, Rules::ONE) { 1 << MAX_DEPTH } else { 1024 }
}

/// The way from one checkpoint to the digest that a vote for it signs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum BatchPath {
    /// A BLS vote of rules 1 signs the checkpoint's own digest.
    Direct,
    /// An Ed25519 vote of rules 1. Each step, lowest first, is whether the sibling is on the left, and
    /// the sibling's hash.
    Sided(Vec<(bool, Digest)>),
    /// Any vote of rules 2.
    Indexed {
        /// The number of checkpoints in the batch.
        count: u16,
        /// The checkpoint's place among them.
        index: u16,
        /// Its Merkle path.
        path: IndexedPath,
    },
}

impl BatchPath {
    /// The path of a BLS vote for one checkpoint alone.
    pub fn alone(rules: Rules) -> Self {
        match rules {
            Rules::ONE => Self::Direct,
            _ => Self::Indexed { count: 1, index: 0, path: IndexedPath::default() },
        }
    }

    /// The path of each of at most [`max_batch`] checkpoints, given their digests in the batch's order.
    pub fn of_each(rules: Rules, checkpoints: &[Digest]) -> Vec<Self> {
        if rules == Rules::ONE {
            return Self::sided(checkpoints);
        }
        let tree = MemoryTree::from_iter(checkpoints.iter().map(|it| leaf_hash(&it.0)));
        let count = checkpoints.len().min(max_batch(rules)) as u16;
        let path = |index| {
            Some(Self::Indexed { count, index, path: IndexedPath::build(&tree, index, count)? })
        };
        (0..count).filter_map(path).collect()
    }

    fn sided(checkpoints: &[Digest]) -> Vec<Self> {
        let mut paths = alloc::vec![Vec::new(); checkpoints.len()];
        let mut level = Vec::from_iter(checkpoints.iter().map(|it| leaf_hash(&it.0)));
        for depth in 0..MAX_DEPTH {
            for (leaf, path) in paths.iter_mut().enumerate() {
                let node = leaf >> depth;
                path.extend(level.get(node ^ 1).map(|sibling| (node & 1 == 1, *sibling)));
            }
            let parent =
                |pair: &[Digest]| pair.get(1).map_or(pair[0], |it| node_hash(&pair[0], it));
            level = level.chunks(2).map(parent).collect();
        }
        paths.into_iter().map(Self::Sided).collect()
    }

    /// The digest that a vote signs, given the digest of the checkpoint at the start of this path.
    pub fn signed_digest(&self, checkpoint: &Digest) -> Result<Digest, VerifyError> {
        Ok(match self {
            Self::Direct => *checkpoint,
            Self::Sided(steps) => {
                let root =
                    steps.iter().fold(leaf_hash(&checkpoint.0), |node, (is_left, sibling)| {
                        if *is_left { node_hash(sibling, &node) } else { node_hash(&node, sibling) }
                    });
                Digest::tagged("tidewater/batch-vote/1", &root.0)
            }
            Self::Indexed { count, index, path } => {
                let root = path.root(leaf_hash(&checkpoint.0), *index, *count)?;
                Digest::tagged("tidewater/batch-vote/2", &(count, root).to_bytes())
            }
        })
    }

    /// Reads the path of an Ed25519 vote.
    pub(crate) fn decode(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        if rules == Rules::ONE {
            return reader.list(MAX_DEPTH).map(Self::Sided);
        }
        let (count, index, path) = reader.read()?;
        let is_valid = (1..=max_batch(rules)).contains(&usize::from(count));
        is_valid
            .then_some(Self::Indexed { count, index, path })
            .ok_or(DecodeError::Invalid("size of a batch"))
    }

    /// Reads the path of a BLS vote.
    pub(crate) fn decode_bls(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        if rules == Rules::ONE { Ok(Self::Direct) } else { Self::decode(rules, reader) }
    }
}

impl Encode for BatchPath {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Direct => {}
            Self::Sided(steps) => steps.encode(out),
            Self::Indexed { count, index, path } => (count, index, path).encode(out),
        }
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

impl SignatureGroup {
    pub(crate) fn decode(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { path: BatchPath::decode(rules, reader)?, signatures: reader.list(MAX_MEMBERS)? })
    }
}

impl Encode for SignatureGroup {
    fn encode(&self, out: &mut Vec<u8>) {
        (&self.path, &self.signatures).encode(out);
    }
}

/// Lists the signatures to verify in `groups`, which must hold exactly one for each of `signers`.
pub(crate) fn claims(
    groups: &[SignatureGroup],
    checkpoint: &Digest,
    signers: &SignerBitmap,
    committee: &Signers,
) -> Result<Vec<Claim>, VerifyError> {
    let (mut found, mut claims) = (SignerBitmap::none(committee.len()), Vec::new());
    for SignatureGroup { path, signatures } in groups {
        // Section 5: no group is empty.
        if signatures.is_empty() {
            return Err(VerifyError::SignersMismatch);
        }
        // Rule 3.4: a group's signatures are approvals, so their signers ascend.
        if matches!(path, BatchPath::Indexed { .. }) && !signatures.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(VerifyError::SignersOutOfOrder);
        }
        let digest = path.signed_digest(checkpoint)?;
        for &(signer, signature) in signatures {
            // Section 5: each signer is a member, and appears once.
            let member = committee.member(signer).ok_or(VerifyError::NoSuchSeat { signer })?;
            if !found.insert(signer) {
                return Err(VerifyError::SignersMismatch);
            }
            claims.push((digest, member.batch_key, signature));
        }
    }
    // Appendix A: the groups hold exactly the signers of the bitmap.
    if !found.iter().eq(signers.iter()) {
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
    let signed =
        Vec::from_iter(claims.iter().map(|&(digest, key, signature)| (key, digest, signature)));
    match &signed[..] {
        [] => return Ok(()),
        [(key, digest, signature)] => key.verify_raw(&digest.0, signature)?,
        _ => verify_together(&signed).then_some(()).ok_or(VerifyError::BadSignature)?,
    }
    signature_cache::remember_verified(claims);
    Ok(())
}
