//! The register: the network's ledgers and assets (protocol.md, section 3).
//!
//! An entry's id is its position. Validators only append entries, and only a ledger's own governors can
//! replace one. Genesis holds the first entries, and each [`Committee`](crate::Committee) holds all that
//! were added since, so the register changes only when the committee does.

use alloc::borrow::ToOwned;
use alloc::collections::BTreeSet;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::{
    AssetId, Decode, DecodeError, Encode, LedgerId, LedgerInfo, LedgerKind, Reader, Rules,
    Standing, Standings, VerifyError,
};

/// The most ledgers that a network may have.
pub const MAX_LEDGERS: usize = 1024;
/// The most assets that a network may have.
pub const MAX_ASSETS: usize = 1024;
/// The most bytes in the name of a ledger or an asset.
pub const MAX_NAME: usize = 32;
/// The most decimals that an asset may have, so that a whole unit fits in 128 bits many times over.
pub const MAX_DECIMALS: u8 = 30;

/// The most bytes that the entries added since genesis may take under rules 1, which is room for
/// about 200 ledgers. Every handover and all evidence against validators repeats them.
pub const MAX_ADDED_BYTES: usize = 64 << 10;
/// The most bytes that a whole register may take under rules 2.
pub const MAX_REGISTER_BYTES: usize = 512 << 10;

/// An asset's entry in the register.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(deny_unknown_fields)
)]
pub struct AssetInfo {
    /// The asset's name, such as `EUR`.
    pub name: String,
    /// The ledger that locks and releases it. The others mint and burn it. If it has no home, every
    /// ledger mints and burns it, and only the caps bound a credit.
    #[cfg_attr(feature = "serde", serde(default, skip_serializing_if = "Option::is_none"))]
    pub home: Option<LedgerId>,
    /// How many decimal places its smallest unit has: 2 if amounts count cents.
    pub decimals: u8,
}

/// The encoded `home` of an asset that has none. No ledger can have this id.
const NO_HOME: LedgerId = LedgerId(u16::MAX);

impl Encode for AssetInfo {
    fn encode(&self, out: &mut Vec<u8>) {
        (&self.name, self.home.unwrap_or(NO_HOME), self.decimals).encode(out);
    }
}

impl Decode for AssetInfo {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (name, home, decimals): (_, LedgerId, _) = reader.read()?;
        Ok(Self { name, home: (home != NO_HOME).then_some(home), decimals })
    }
}

impl AssetInfo {
    /// The assets that `up` and `init` give to a network of so many `ledgers` that lists none.
    pub fn defaults(ledgers: u16) -> Vec<Self> {
        let asset = |(name, home, decimals): (&str, u16, u8)| Self {
            name: name.to_owned(),
            home: Some(LedgerId(home % ledgers.max(1))),
            decimals,
        };
        [("EUR", 1, 2), ("USD", 2, 2), ("GBP", 0, 2), ("JPY", 3, 0)].map(asset).into()
    }

    /// Whether `ledger` may hold amounts of this asset that no other ledger has sent it.
    pub fn may_be_issued_by(&self, ledger: LedgerId) -> bool {
        self.home.is_none_or(|home| home == ledger)
    }
}

/// Consecutive entries of a register.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct RegisterEntries {
    /// The ledgers, in the order of their ids.
    pub ledgers: Vec<LedgerInfo>,
    /// The assets, in the order of their ids.
    pub assets: Vec<AssetInfo>,
}

/// The form `Entries` of rules 1.
impl Encode for RegisterEntries {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.ledgers.len() as u32).encode(out);
        self.ledgers.iter().for_each(|ledger| ledger.encode_without_limits(out));
        self.assets.encode(out);
    }
}

impl Decode for RegisterEntries {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let ledgers = reader.list_with(MAX_LEDGERS, |it| LedgerInfo::decode_as(Rules::ONE, it))?;
        Ok(Self { ledgers, assets: reader.list(MAX_ASSETS)? })
    }
}

impl RegisterEntries {
    /// The form `Register` of rules 2.
    pub(crate) fn to_register_bytes(&self, standings: &Standings) -> crate::Bytes {
        let standing = |ledger| standings.get(&LedgerId(ledger)).copied().unwrap_or_default();
        let ledgers = Vec::from_iter(self.ledgers.iter().zip((0..=u16::MAX).map(standing)));
        (ledgers, &self.assets).to_bytes()
    }

    /// Reads the form `Register` of rules 2.
    pub(crate) fn decode_register(reader: &mut Reader) -> Result<(Self, Standings), DecodeError> {
        let listed: Vec<(LedgerInfo, Standing)> = reader.list(MAX_LEDGERS)?;
        let standings =
            (0..).map(LedgerId).zip(listed.iter().map(|(_, standing)| *standing)).collect();
        let ledgers = listed.into_iter().map(|(ledger, _)| ledger).collect();
        Ok((Self { ledgers, assets: reader.list(MAX_ASSETS)? }, standings))
    }

    /// Checks that the form of `rules` can hold every entry.
    pub(crate) fn check_form(&self, rules: Rules) -> Result<(), VerifyError> {
        let fits = rules != Rules::ONE || self.ledgers.iter().all(LedgerInfo::fits_rules_1);
        fits.then_some(()).ok_or(VerifyError::WrongRules { found: rules, expected: Rules::TWO })
    }

    /// These entries, and then the `later` ones.
    #[must_use]
    pub fn followed_by(&self, later: &Self) -> Self {
        Self {
            ledgers: [&self.ledgers[..], &later.ledgers].concat(),
            assets: [&self.assets[..], &later.assets].concat(),
        }
    }

    /// The entries under the ids that `earlier` does not have.
    #[must_use]
    pub fn after(&self, earlier: &Self) -> Self {
        Self {
            ledgers: self.ledgers.get(earlier.ledgers.len()..).unwrap_or_default().into(),
            assets: self.assets.get(earlier.assets.len()..).unwrap_or_default().into(),
        }
    }

    /// Whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.ledgers.is_empty() && self.assets.is_empty()
    }

    /// Whether there is an entry under every id that `other` has, though perhaps a different one.
    pub fn covers(&self, other: &Self) -> bool {
        self.ledgers.len() >= other.ledgers.len() && self.assets.len() >= other.assets.len()
    }

    /// Checks that these entries begin with all of the `earlier` ones, unaltered.
    pub fn check_extends(&self, earlier: &Self) -> Result<(), VerifyError> {
        let extends =
            self.ledgers.starts_with(&earlier.ledgers) && self.assets.starts_with(&earlier.assets);
        extends.then_some(()).ok_or(VerifyError::RegisterAltered)
    }
}

/// The ledgers and assets of one epoch. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Register {
    /// The entries of genesis.
    genesis: Arc<RegisterEntries>,
    /// Those entries, followed by the ones that were added later.
    entries: Arc<RegisterEntries>,
}

impl Register {
    /// The register of epoch 0. It is not [checked](Self::check).
    pub fn new(genesis: RegisterEntries) -> Self {
        let genesis = Arc::new(genesis);
        Self { entries: genesis.clone(), genesis }
    }

    /// The register of a later epoch, with all of its `entries`. It is not checked.
    pub(crate) fn with_entries(&self, entries: Arc<RegisterEntries>) -> Self {
        Self { genesis: self.genesis.clone(), entries }
    }

    /// Checks that the two registers have the same entry under every id that both have.
    pub(crate) fn check_agrees(&self, other: &Self) -> Result<(), VerifyError> {
        let agrees = self.ledgers().iter().zip(other.ledgers()).all(|(a, b)| a == b)
            && self.assets().iter().zip(other.assets()).all(|(a, b)| a == b);
        agrees.then_some(()).ok_or(VerifyError::RegisterAltered)
    }

    /// The ids under which `later` has another ledger.
    pub fn replaced_ledgers<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = LedgerId> + 'a {
        self.ledger_ids()
            .filter(|id| later.ledger(*id).is_some_and(|it| Some(it) != self.ledger(*id)))
    }

    /// The ids under which `later` has another asset.
    pub fn replaced_assets<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = AssetId> + 'a {
        self.asset_ids().filter(|id| later.asset(*id).is_some_and(|it| Some(it) != self.asset(*id)))
    }

    /// The entries of epoch 0.
    pub fn genesis_entries(&self) -> &RegisterEntries {
        &self.genesis
    }

    /// The entries that were added since genesis.
    pub fn added(&self) -> RegisterEntries {
        self.entries.after(&self.genesis)
    }

    /// Every ledger's entry, by id.
    pub fn ledgers(&self) -> &[LedgerInfo] {
        &self.entries.ledgers
    }

    /// Every asset's entry, by id.
    pub fn assets(&self) -> &[AssetInfo] {
        &self.entries.assets
    }

    /// The number of ledgers.
    pub fn ledger_count(&self) -> usize {
        self.ledgers().len()
    }

    /// The number of assets.
    pub fn asset_count(&self) -> usize {
        self.assets().len()
    }

    /// Every ledger's id.
    pub fn ledger_ids(&self) -> impl ExactSizeIterator<Item = LedgerId> + Clone + use<> {
        (0..self.ledger_count() as u16).map(LedgerId)
    }

    /// Every asset's id.
    pub fn asset_ids(&self) -> impl ExactSizeIterator<Item = AssetId> + Clone + use<> {
        (0..self.asset_count() as u32).map(AssetId)
    }

    /// The entry of `ledger`.
    pub fn ledger(&self, ledger: LedgerId) -> Option<&LedgerInfo> {
        self.ledgers().get(ledger.index())
    }

    /// Whether `ledger` is a reference ledger.
    pub fn is_reference(&self, ledger: LedgerId) -> bool {
        self.ledger(ledger).is_some_and(|it| it.kind == LedgerKind::Reference)
    }

    /// The entry of `asset`.
    pub fn asset(&self, asset: AssetId) -> Option<&AssetInfo> {
        self.assets().get(asset.index())
    }

    /// The ledger that has `text` as its name, in any case, or as its number.
    pub fn find_ledger(&self, text: &str) -> Option<LedgerId> {
        find(self.ledgers().iter().map(|it| &it.name), text).map(|index| LedgerId(index as u16))
    }

    /// The asset that has `text` as its name, in any case, or as its number.
    pub fn find_asset(&self, text: &str) -> Option<AssetId> {
        find(self.assets().iter().map(|it| &it.name), text).map(|index| AssetId(index as u32))
    }

    /// Checks that every entry is sound under `rules` (section 3). Genesis, a join and a recovery all
    /// use this.
    pub fn check(&self, rules: Rules) -> Result<(), VerifyError> {
        self.entries.check_form(rules)?;
        // Section 3: names are well formed, and unique among the ledgers and among the assets.
        check_names(self.ledgers().iter().map(|it| &it.name))?;
        check_names(self.assets().iter().map(|it| &it.name))?;
        for (ledger, info) in self.ledger_ids().zip(self.ledgers()) {
            // Section 3: there are at most 1,024 ledgers, each with sound keys and limits. Every source
            // acts on those limits.
            if ledger.index() >= MAX_LEDGERS || !info.is_sound(rules) {
                return Err(VerifyError::UnsoundLedger { ledger });
            }
        }
        for (asset, info) in self.asset_ids().zip(self.assets()) {
            // Section 3: there are at most 1,024 assets, each with at most 30 decimals. A home is a ledger.
            let is_home_known = info.home.is_none_or(|home| self.ledger(home).is_some());
            if asset.index() >= MAX_ASSETS || !is_home_known || info.decimals > MAX_DECIMALS {
                return Err(VerifyError::UnsoundAsset { asset });
            }
        }
        Ok(())
    }
}

/// The position of the entry that `text` names or numbers.
fn find<'a>(mut names: impl ExactSizeIterator<Item = &'a String>, text: &str) -> Option<usize> {
    match text.parse() {
        Ok(index) => (index < names.len()).then_some(index),
        Err(_) => names.position(|name| name.eq_ignore_ascii_case(text)),
    }
}

/// Checks that each name begins with a letter, so that it is no number, and that no two differ only
/// in case.
fn check_names<'a>(names: impl Iterator<Item = &'a String>) -> Result<(), VerifyError> {
    let mut seen = BTreeSet::new();
    for name in names {
        let is_well_formed = name.len() <= MAX_NAME
            && name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        if !is_well_formed || !seen.insert(name.to_ascii_lowercase()) {
            return Err(VerifyError::BadName { name: name.chars().take(MAX_NAME + 1).collect() });
        }
    }
    Ok(())
}

/// A register is encoded only as a part of genesis, so only the entries of epoch 0 are.
impl Encode for Register {
    fn encode(&self, out: &mut Vec<u8>) {
        self.genesis.encode(out);
    }
}

impl Decode for Register {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.read().map(Self::new)
    }
}

#[cfg(feature = "serde")]
impl serde::Serialize for Register {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.genesis_entries().serialize(serializer)
    }
}

#[cfg(feature = "serde")]
impl<'de> serde::Deserialize<'de> for Register {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        RegisterEntries::deserialize(from).map(Self::new)
    }
}
