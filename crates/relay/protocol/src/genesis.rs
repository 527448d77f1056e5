//! The root of trust. Whoever holds it can check any proof or evidence offline.
//! It is taken on faith: [`Genesis::check`] finds mistakes in it, not lies.

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use crate::{
    Addresses, Committee, Digest, LedgerId, NetworkId, PublicKey, Signature, VerifyError,
    VerifyingKey, canonical,
};

/// The most ledgers that a network may have.
pub const MAX_LEDGERS: usize = 1024;

/// The keys that a network starts with.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Genesis {
    /// The network's name in every signature.
    pub network: NetworkId,
    /// The committee of epoch 0, for every source.
    pub committee: Committee,
    /// Where its members listen. The network's id does not depend on them.
    pub addresses: Addresses,
    /// Each ledger's keys, by id.
    pub ledgers: Vec<LedgerKeys>,
    /// The fewest seats that any committee may have.
    pub min_committee: u16,
    /// How long a validator that has lost its seat keeps its key for sources that have not handed over.
    pub handover_deadline_ms: u64,
    /// How far a certificate's time may be ahead of the block that accepts it, in milliseconds.
    pub max_clock_skew_ms: u64,
    /// How long a recovery is pending on a source that no evidence has frozen, in milliseconds.
    pub recovery_delay_ms: u64,
}

canonical!(struct Genesis {
    network, committee, addresses, ledgers <= MAX_LEDGERS, min_committee, handover_deadline_ms,
    max_clock_skew_ms, recovery_delay_ms
});

/// Who speaks for one ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct LedgerKeys {
    /// The replicas, a quorum of whom sign each final header.
    pub replicas: Vec<VerifyingKey>,
    /// The governors, who together can replace a committee.
    pub governors: Vec<VerifyingKey>,
    /// How many governors that takes. One is never enough, whatever this says.
    pub governor_quorum: u16,
}

canonical!(struct LedgerKeys { replicas, governors, governor_quorum });

impl Genesis {
    /// The keys of `ledger`.
    pub fn ledger(&self, ledger: LedgerId) -> Result<&LedgerKeys, VerifyError> {
        self.ledgers.get(ledger.index()).ok_or(VerifyError::UnknownLedger { ledger })
    }

    /// Every ledger's id.
    pub fn ledger_ids(&self) -> impl Iterator<Item = LedgerId> + use<> {
        (0..self.ledgers.len() as u16).map(LedgerId)
    }

    /// How to show a validator's key to people: `validator/7` if it is a founder's, and otherwise
    /// the start of the key. No later committee can choose how its members are shown.
    pub fn name_of(&self, key: &PublicKey) -> String {
        match self.committee.index_of(key).and_then(|signer| self.addresses.0.get(signer.index())) {
            Some(founder) => format!("validator/{}", founder.number),
            None => format!("key/{key:.16}"),
        }
    }

    /// Checks that no key counts twice and that every quorum can be met.
    pub fn check(&self) -> Result<(), VerifyError> {
        let distinct = |keys: &[_]| BTreeSet::<&VerifyingKey>::from_iter(keys).len() == keys.len();
        self.ledger(LedgerId(0))?;
        self.committee.check_size(self.min_committee)?;
        self.addresses.check(&self.committee)?;
        for (ledger, keys) in self.ledger_ids().zip(&self.ledgers) {
            let sound = ledger.index() < MAX_LEDGERS
                && !keys.replicas.is_empty()
                && distinct(&keys.replicas)
                && distinct(&keys.governors)
                && (2..=keys.governors.len()).contains(&keys.governor_quorum.into());
            if !sound {
                return Err(VerifyError::UnsoundLedger { ledger });
            }
        }
        self.committee.check_possession()
    }

    pub(crate) fn check_network(&self, found: NetworkId) -> Result<(), VerifyError> {
        (found == self.network).then_some(()).ok_or(VerifyError::WrongNetwork { found })
    }
}

/// Checks that at least `needed` of `keys` signed `digest`, each listed once, in ascending order.
pub(crate) fn verify_quorum(
    keys: &[VerifyingKey],
    needed: usize,
    digest: &Digest,
    signatures: &[(u16, Signature)],
) -> Result<(), VerifyError> {
    if !signatures.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(VerifyError::SignersOutOfOrder);
    }
    let (found, needed) = (signatures.len(), needed.max(1));
    if found < needed {
        return Err(VerifyError::TooFewSigners { found, needed });
    }
    let signed = signatures.iter().map(|&(index, signature)| {
        let key = keys.get(usize::from(index)).ok_or(VerifyError::NoSuchSigner { index })?;
        Ok((*key, digest, signature))
    });
    let verdicts = crate::verify_batch(&signed.collect::<Result<Vec<_>, VerifyError>>()?);
    verdicts.iter().all(|&valid| valid).then_some(()).ok_or(VerifyError::BadSignature)
}
