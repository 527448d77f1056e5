//! The root of trust. Whoever holds it can check any proof or evidence offline.
//! It is taken on faith: [`Genesis::check`] finds mistakes in it, not lies.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use crate::{Committee, Digest, LedgerId, NetworkId, Refusal, Signature, VerifyingKey, canonical};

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
    /// Each ledger's keys, by id.
    pub ledgers: Vec<LedgerKeys>,
    /// The ledger that decides between proposals for the next committee.
    pub ordering: LedgerId,
    /// How far a certificate's time may be ahead of the block that accepts it, in milliseconds.
    pub max_clock_skew_ms: u64,
}

canonical!(struct Genesis { network, committee, ledgers <= MAX_LEDGERS, ordering, max_clock_skew_ms });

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
    pub fn ledger(&self, ledger: LedgerId) -> Result<&LedgerKeys, Refusal> {
        self.ledgers.get(ledger.index()).ok_or(Refusal::UnknownLedger { ledger })
    }

    /// Every ledger's id.
    pub fn ledger_ids(&self) -> impl Iterator<Item = LedgerId> + use<> {
        (0..self.ledgers.len() as u16).map(LedgerId)
    }

    /// Checks that no key counts twice and that every quorum can be met.
    pub fn check(&self) -> Result<(), Refusal> {
        let distinct = |keys: &[_]| BTreeSet::<&VerifyingKey>::from_iter(keys).len() == keys.len();
        self.ledger(self.ordering)?;
        for (ledger, keys) in self.ledger_ids().zip(&self.ledgers) {
            let sound = ledger.index() < MAX_LEDGERS
                && !keys.replicas.is_empty()
                && distinct(&keys.replicas)
                && distinct(&keys.governors)
                && (2..=keys.governors.len()).contains(&keys.governor_quorum.into());
            if !sound {
                return Err(Refusal::UnsoundLedger { ledger });
            }
        }
        self.committee.check_possession()
    }

    pub(crate) fn check_network(&self, found: NetworkId) -> Result<(), Refusal> {
        (found == self.network).then_some(()).ok_or(Refusal::WrongNetwork { found })
    }
}

/// Checks that at least `needed` of `keys` signed `digest`, each listed once, in ascending order.
pub(crate) fn verify_quorum(
    keys: &[VerifyingKey],
    needed: usize,
    digest: &Digest,
    signatures: &[(u16, Signature)],
) -> Result<(), Refusal> {
    if !signatures.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(Refusal::SignersOutOfOrder);
    }
    let (found, needed) = (signatures.len(), needed.max(1));
    if found < needed {
        return Err(Refusal::TooFewSigners { found, needed });
    }
    let signed = signatures.iter().map(|&(index, signature)| {
        let key = keys.get(usize::from(index)).ok_or(Refusal::NoSuchSigner { index })?;
        Ok((*key, digest, signature))
    });
    let verdicts = crate::verify_batch(&signed.collect::<Result<Vec<_>, Refusal>>()?);
    verdicts.iter().all(|&valid| valid).then_some(()).ok_or(Refusal::BadSignature)
}
