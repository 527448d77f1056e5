//! Genesis: the root of trust, from which any proof or evidence can be verified offline
//! (protocol.md, section 3).
//!
//! Genesis must be obtained authentically. [`Genesis::check`] finds mistakes in it, but not
//! forgery.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use crate::{
    Addresses, AssetInfo, Bare, Committee, Decode, DecodeError, Digest, Encode, Epoch, KeyRing,
    LedgerId, LedgerInfo, NetworkId, PublicKey, Reader, Register, RegisterEntries, Rules, Signers,
    VerifyError,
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
    /// The revisions of the ledgers' keys that the verifier has verified. Nor are they encoded.
    #[cfg_attr(feature = "serde", serde(skip))]
    pub ring: KeyRing,
}

impl Encode for Genesis {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.network, Bare(&self.committee), &self.addresses).encode(out);
        if self.committee.rules() == Rules::ONE {
            self.register.encode(out);
        }
        (self.min_committee, self.handover_deadline_ms, self.recovery_delay_ms).encode(out);
    }
}

impl Decode for Genesis {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let network = reader.read()?;
        // A committee of rules 1 begins with the high bytes of a small count, and a later one with its rules.
        let rules = reader.clone().read::<Rules>()?.max(Rules::ONE);
        let (committee, addresses): (Committee, _) = (reader.bare(rules)?, reader.read()?);
        let register = match rules {
            Rules::ONE => reader.read()?,
            _ => Register::new(committee.entries().clone()),
        };
        Ok(Self {
            network,
            committee,
            addresses,
            register,
            min_committee: reader.read()?,
            handover_deadline_ms: reader.read()?,
            recovery_delay_ms: reader.read()?,
            anchors: Vec::new(),
            earlier_changes: Vec::new(),
            ring: KeyRing::default(),
        })
    }
}

impl Genesis {
    /// This genesis with the register of the epoch of `committee`, for verifying what the ledgers
    /// that joined have signed. The caller must trust `committee` through its own chain of committee
    /// changes, and never through another ledger's handover or recovery (section 6, "Joining").
    #[must_use]
    pub fn at(&self, committee: &Committee) -> Self {
        let register = self.register.with_entries(committee.all_entries(&self.register));
        Self { ring: self.ring.without_replaced(&register), register, ..self.clone() }
    }

    /// The entries that the register of `committee` has after those of genesis.
    pub fn added(&self, committee: &Committee) -> RegisterEntries {
        RegisterEntries {
            ledgers: self.added_ledgers(committee).into(),
            assets: self.added_assets(committee).into(),
        }
    }

    /// The ledgers that the register of `committee` has after those of genesis.
    pub fn added_ledgers<'a>(&self, committee: &'a Committee) -> &'a [LedgerInfo] {
        let founders = committee.head().map_or(0, |_| self.founding_ledgers());
        committee.entries().ledgers.get(founders..).unwrap_or_default()
    }

    /// The assets that the register of `committee` has after those of genesis.
    pub fn added_assets<'a>(&self, committee: &'a Committee) -> &'a [AssetInfo] {
        let first = committee.head().map_or(0, |_| self.register.genesis_entries().assets.len());
        committee.entries().assets.get(first..).unwrap_or_default()
    }

    /// The committee under `rules` that has the members of `seated`, and `added` after the entries of
    /// genesis. Every standing is the default one.
    pub fn committee_under(
        &self,
        rules: Rules,
        seated: &Signers,
        added: RegisterEntries,
    ) -> Result<Committee, VerifyError> {
        rules.check_supported()?;
        let entries = match rules {
            Rules::ONE => added,
            _ => self.register.genesis_entries().followed_by(&added),
        };
        Committee::from_parts(
            rules,
            seated.shared_members().clone(),
            entries.into(),
            Default::default(),
        )
    }

    /// The number of ledgers in epoch 0.
    pub fn founding_ledgers(&self) -> usize {
        self.register.genesis_entries().ledgers.len()
    }

    /// The length of the lists in a checkpoint that `committee` certifies.
    pub fn lane_count(&self, committee: &Committee) -> usize {
        self.founding_ledgers() + self.added_ledgers(committee).len()
    }

    /// The number of assets in the register of `committee`.
    pub fn asset_count(&self, committee: &Committee) -> usize {
        self.register.genesis_entries().assets.len() + self.added_assets(committee).len()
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
        let (tag, fields) = match self.committee.rules() {
            Rules::ONE => {
                ("tidewater/network/2", (&self.committee, &self.register, rules).to_bytes())
            }
            _ => ("tidewater/network/3", (self.committee.digest(), rules).to_bytes()),
        };
        NetworkId(Digest::tagged(tag, &fields))
    }

    /// Checks that the committee is eligible and that the register is sound.
    pub fn check(&self) -> Result<(), VerifyError> {
        self.ledger(LedgerId(0))?;
        self.committee.check_size(self.min_committee)?;
        self.addresses.check(self.committee.len(), self.added_ledgers(&self.committee))?;
        if *self.committee.all_entries(&self.register) != *self.register.genesis_entries() {
            return Err(VerifyError::RegisterAltered);
        }
        self.register.check(self.committee.rules())?;
        self.committee.check_possession()
    }

    pub(crate) fn check_network(&self, found: NetworkId) -> Result<(), VerifyError> {
        (found == self.network).then_some(()).ok_or(VerifyError::WrongNetwork { found })
    }
}
