//! Genesis: the root of trust, from which any proof or evidence can be verified offline
//! (protocol.md, section 3).
//!
//! Genesis must be obtained authentically. [`Genesis::check`] finds mistakes in it, but not
//! forgery.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use crate::{
    Addresses, Committee, Decode, DecodeError, Digest, Encode, Epoch, LedgerId, LedgerInfo,
    NetworkId, PublicKey, Reader, Register, RegisterEntries, Signature, VerifyError, VerifyingKey,
};

/// The committee and the register that a network starts with.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct Genesis {
    /// The network's id, which every signature covers.
    pub network: NetworkId,
    /// The committee of epoch 0, for every source.
    pub committee: Committee,
    /// The members' addresses. The network's id does not depend on them.
    pub addresses: Addresses,
    /// The ledgers and assets: those of epoch 0, unless this value came from [`Genesis::at`].
    pub register: Register,
    /// The fewest members that any committee may have.
    pub min_committee: u16,
    /// How long a validator that has left the committee keeps its key for sources that have not
    /// handed over.
    pub handover_deadline_ms: u64,
    /// How long a recovery waits before it takes effect on a source that is not frozen, in
    /// milliseconds.
    pub recovery_delay_ms: u64,
    /// The trust anchors that the verifier has adopted, each a committee with its epoch. A chain of
    /// committee changes may begin at one. They are the verifier's own choice, and are not encoded.
    #[cfg_attr(feature = "serde", serde(skip))]
    pub anchors: Vec<(Epoch, Committee)>,
    /// The digests of the proposals that an earlier release decided after attempt 0, as the network
    /// file lists them (section 6). They are not encoded either.
    #[cfg_attr(feature = "serde", serde(skip))]
    pub earlier_changes: Vec<Digest>,
}

impl Encode for Genesis {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.network, &self.committee, &self.addresses, &self.register).encode(out);
        (self.min_committee, self.handover_deadline_ms, self.recovery_delay_ms).encode(out);
    }
}

impl Decode for Genesis {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            network: reader.read()?,
            committee: reader.read()?,
            addresses: reader.read()?,
            register: reader.read()?,
            min_committee: reader.read()?,
            handover_deadline_ms: reader.read()?,
            recovery_delay_ms: reader.read()?,
            anchors: Vec::new(),
            earlier_changes: Vec::new(),
        })
    }
}

impl Genesis {
    /// This genesis with the register of the epoch of `committee`, for verifying what the ledgers
    /// that joined have signed. The caller must trust `committee` through its own chain of committee
    /// changes, and never through another ledger's handover or recovery (section 6, "Joining").
    #[must_use]
    pub fn at(&self, committee: &Committee) -> Self {
        Self { register: self.register.with_added(committee.added()), ..self.clone() }
    }

    /// The number of ledgers in epoch 0.
    pub fn founding_ledgers(&self) -> usize {
        self.register.genesis_entries().ledgers.len()
    }

    /// The length of the lists in a checkpoint that `committee` certifies.
    pub fn lane_count(&self, committee: &Committee) -> usize {
        self.founding_ledgers() + committee.added().ledgers.len()
    }

    /// The length that all lists of a header or a checkpoint of `source` must have, if its epoch's
    /// register is not known and one list has `lanes` entries (section 4).
    pub(crate) fn plausible_lane_count(&self, source: LedgerId, lanes: usize) -> usize {
        lanes.max(self.founding_ledgers()).max(source.index() + 1)
    }

    /// The entry of `ledger`.
    pub fn ledger(&self, ledger: LedgerId) -> Result<&LedgerInfo, VerifyError> {
        self.register.ledger(ledger).ok_or(VerifyError::UnknownLedger { ledger })
    }

    /// Every ledger's id.
    pub fn ledger_ids(&self) -> impl Iterator<Item = LedgerId> + use<> {
        self.register.ledger_ids()
    }

    /// The number of ledgers.
    pub fn ledger_count(&self) -> usize {
        self.register.ledger_count()
    }

    /// The display name of a validator's key: `validator/7` for a member of the genesis committee,
    /// and otherwise a prefix of the key. So no later committee can choose its members' names.
    pub fn name_of(&self, key: &PublicKey) -> String {
        match self
            .committee
            .index_of(key)
            .and_then(|signer| self.addresses.validators.get(signer.index()))
        {
            Some(founder) => format!("validator/{}", founder.number),
            None => format!("key/{key:.16}"),
        }
    }

    /// The id of the network that this genesis describes: a digest of every field but `network` and
    /// `addresses` (section 3).
    pub fn derive_id(&self) -> NetworkId {
        let rules = (self.min_committee, self.handover_deadline_ms, self.recovery_delay_ms);
        let fields = (&self.committee, &self.register, rules);
        NetworkId(Digest::tagged("tidewater/network/2", &fields.to_bytes()))
    }

    /// Checks that the committee is eligible and that the register is sound.
    pub fn check(&self) -> Result<(), VerifyError> {
        self.ledger(LedgerId(0))?;
        self.committee.check_size(self.min_committee)?;
        self.addresses.check(&self.committee)?;
        RegisterEntries::default().check_extends(self.committee.added())?;
        self.register.check()?;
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
    let verdicts = crate::verify_batch(&signed.collect::<Result<Vec<_>, VerifyError>>()?);
    verdicts.iter().all(|&valid| valid).then_some(()).ok_or(VerifyError::BadSignature)
}
