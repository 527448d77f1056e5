//! The keys that speak for a ledger: those of its replicas, and those of its governors.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use crate::{Digest, Signature, VerifyError, VerifyingKey, canonical, quorum, verify_batch};

/// The most replicas, and the most governors, of a ledger. No list of signatures holds more.
pub(crate) const MAX_KEYS: usize = 1024;

/// A ledger's keys at one time. [`Genesis::keys`](crate::Genesis::keys) gives the current ones.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct LedgerKeys {
    /// The replicas, a quorum of whom sign each final header.
    pub replicas: Vec<VerifyingKey>,
    /// The governors, a quorum of whom can order a recovery, change the ledger's limits or revise its keys.
    pub governors: Vec<VerifyingKey>,
    /// How many governors make a quorum. At least two are always required.
    pub governor_quorum: u16,
}

canonical!(struct LedgerKeys { replicas <= MAX_KEYS, governors <= MAX_KEYS, governor_quorum });

impl LedgerKeys {
    /// Whether `key` is a replica's or a governor's.
    pub fn contains(&self, key: &VerifyingKey) -> bool {
        self.replicas.contains(key) || self.governors.contains(key)
    }

    /// Checks that a quorum of the replicas signed `digest`.
    pub fn verify_replicas(
        &self,
        digest: &Digest,
        signatures: &[(u16, Signature)],
    ) -> Result<(), VerifyError> {
        verify_quorum(&self.replicas, quorum(self.replicas.len()), digest, signatures)
    }

    /// Checks that a quorum of the governors signed `digest`.
    pub fn verify_governors(
        &self,
        digest: &Digest,
        approvals: &[(u16, Signature)],
    ) -> Result<(), VerifyError> {
        // Section 6: one governor is never enough, whatever genesis says.
        verify_quorum(&self.governors, self.governor_quorum.max(2).into(), digest, approvals)
    }

    /// Whether no key counts twice, and both quorums can be met by a list of signatures.
    pub(crate) fn is_sound(&self) -> bool {
        let distinct = |keys: &[_]| BTreeSet::<&VerifyingKey>::from_iter(keys).len() == keys.len();
        (1..=MAX_KEYS).contains(&self.replicas.len())
            && self.governors.len() <= MAX_KEYS
            && distinct(&self.replicas)
            && distinct(&self.governors)
            && (2..=self.governors.len()).contains(&self.governor_quorum.into())
    }
}

/// Checks that at least `needed` of `keys` signed `digest`, each listed once, in ascending order.
pub(crate) fn verify_quorum(
    keys: &[VerifyingKey],
    needed: usize,
    digest: &Digest,
    signatures: &[(u16, Signature)],
) -> Result<(), VerifyError> {
    // Section 1: the indices strictly ascend, so no signer counts twice.
    if !signatures.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(VerifyError::SignersOutOfOrder);
    }
    // Section 1: there are enough signatures.
    let (found, needed) = (signatures.len(), needed.max(1));
    if found < needed {
        return Err(VerifyError::TooFewSigners { found, needed });
    }
    // Section 1: each index names a key, and every signature is valid.
    let signed = signatures.iter().map(|&(index, signature)| {
        let key = keys.get(usize::from(index)).ok_or(VerifyError::NoSuchSigner { index })?;
        Ok((*key, digest, signature))
    });
    let verdicts = verify_batch(&signed.collect::<Result<Vec<_>, VerifyError>>()?);
    verdicts.iter().all(|&valid| valid).then_some(()).ok_or(VerifyError::BadSignature)
}
