//! The members of a committee, and their proofs of possession (protocol.md, section 3).
//!
//! No key appears twice, and no signature is verified against the members until all of their proofs
//! of possession are.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::sync::atomic::{AtomicBool, Ordering};

use crate::{
    CompactSignature, Digest, Encode, PublicKey, ValidatorIndex, VerifyError, VerifyingKey,
    VoteKey, canonical,
};

/// The most members that a committee may have.
pub const MAX_MEMBERS: usize = 1024;

/// The fault threshold `f`: how many of `n` may be Byzantine. It is 13 of 40.
pub const fn faults(n: usize) -> usize {
    n.saturating_sub(1) / 3
}

/// The quorum `n - f`: how many of `n` must sign. It is 27 of 40.
pub const fn quorum(n: usize) -> usize {
    n - faults(n)
}

/// One validator's public keys. It includes no name, because whoever forges a committee could
/// choose any.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(deny_unknown_fields)
)]
pub struct ValidatorInfo {
    /// The BLS key, by which evidence identifies the validator.
    pub key: PublicKey,
    /// The Ed25519 key of the validator's batch votes.
    pub batch_key: VerifyingKey,
    /// The proof of possession of `key`, which also covers `batch_key`.
    pub possession: CompactSignature,
    /// The key that authenticates the validator's TLS connections.
    pub identity: VerifyingKey,
}

canonical!(struct ValidatorInfo { key, batch_key, possession, identity });

impl ValidatorInfo {
    /// The member who holds `key`.
    pub fn new(key: &VoteKey, identity: VerifyingKey) -> Self {
        let batch_key = key.batch_key().verifying_key();
        Self { key: key.public_key(), batch_key, possession: key.possession(), identity }
    }
}

/// An ordered list of validators with distinct keys.
pub(crate) struct Members {
    pub list: Vec<ValidatorInfo>,
    /// The digest by which a [`CommitteeHead`](crate::CommitteeHead) names the list.
    pub digest: Digest,
    /// Which proofs of possession have been verified. Each costs a pairing, so they are verified at
    /// first use. If decoding did it, any unauthenticated input could demand that work.
    possessed: Vec<AtomicBool>,
}

impl Members {
    pub fn new(members: Vec<ValidatorInfo>) -> Result<Self, VerifyError> {
        // Section 3: a committee has from 1 to 1,024 members.
        if !(1..=MAX_MEMBERS).contains(&members.len()) {
            return Err(VerifyError::CommitteeSize { found: members.len() });
        }
        let (mut keys, mut batch_keys) = (BTreeSet::new(), BTreeSet::new());
        for (signer, member) in (0..).map(ValidatorIndex).zip(&members) {
            // Section 3: no key is repeated or is another's negation, and no batch key is repeated.
            if !keys.insert(member.key.unsigned()) || !batch_keys.insert(member.batch_key) {
                return Err(VerifyError::SeatedTwice { signer });
            }
        }
        let digest = Digest::tagged("tidewater/members/1", &members.to_bytes());
        let possessed = members.iter().map(|_| AtomicBool::new(false)).collect();
        Ok(Self { list: members, digest, possessed })
    }

    pub fn check_possession(&self) -> Result<(), VerifyError> {
        for (signer, (member, checked)) in (0..).map(ValidatorIndex).zip(self.checks()) {
            if !checked.load(Ordering::Relaxed) {
                if !member.key.is_possessed(&member.batch_key, &member.possession) {
                    return Err(VerifyError::NoPossession { signer });
                }
                checked.store(true, Ordering::Relaxed);
            }
        }
        Ok(())
    }

    /// Marks as verified the proofs of possession that `other` has already verified.
    pub fn inherit_possession(&self, other: &Self) {
        let proven = other.checks().filter(|(_, checked)| checked.load(Ordering::Relaxed));
        let claim = |member: &ValidatorInfo| (member.key, member.batch_key, member.possession);
        let proven: BTreeSet<_> = proven.map(|(member, _)| claim(member)).collect();
        for (member, checked) in self.checks() {
            checked.fetch_or(proven.contains(&claim(member)), Ordering::Relaxed);
        }
    }

    fn checks(&self) -> impl Iterator<Item = (&ValidatorInfo, &AtomicBool)> {
        self.list.iter().zip(&self.possessed)
    }
}
