//! The register: the network's ledgers and assets (protocol.md, section 3).
//!
//! An entry's id is its position. Validators only append entries, and only a ledger's own governors can
//! replace one. Genesis holds the first entries, and each [`Committee`](crate::Committee) holds all that
//! were added since, so the register changes only when the committee does.

use alloc::borrow::ToOwned;
use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use crate::{
    AssetId, Decode, DecodeError, Encode, LedgerId, Reader, VerifyError, VerifyingKey, canonical,
};

/// The most ledgers that a network may have.
pub const MAX_LEDGERS: usize = 1024;
/// The most assets that a network may have.
pub const MAX_ASSETS: usize = 1024;
/// The most replicas, and the most governors, of a ledger. No list of signatures holds more.
const MAX_KEYS: usize = 1024;
/// The most bytes in the name of a ledger or an asset.
pub const MAX_NAME: usize = 32;
/// The most decimals that an asset may have, so that a whole unit fits in 128 bits many times over.
pub const MAX_DECIMALS: u8 = 30;

/// The most bytes that the entries added since genesis may take, which is room for about 200
/// ledgers. Every handover and all evidence against validators repeats them.
pub const MAX_ADDED_BYTES: usize = 64 << 10;

/// The software that runs a ledger. No rule of verification depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(rename_all = "kebab-case")
)]
pub enum LedgerKind {
    /// The reference ledger, which also serves the clients' API.
    #[default]
    Reference,
    /// Any other ledger that serves the connector protocol and signs its own headers.
    Connector,
}

canonical!(enum LedgerKind { 0 => Reference, 1 => Connector });

/// A ledger's entry in the register.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct LedgerInfo {
    /// The ledger's name, such as `frankfurt`.
    pub name: String,
    /// The software that runs it.
    pub kind: LedgerKind,
    /// The replicas, a quorum of whom sign each final header.
    pub replicas: Vec<VerifyingKey>,
    /// The governors, a quorum of whom can order a recovery or change the ledger's limits.
    pub governors: Vec<VerifyingKey>,
    /// How many governors make a quorum. At least two are always required.
    pub governor_quorum: u16,
    /// How far the time of its certificates may be ahead of a block that accepts them.
    pub max_clock_skew_ms: u64,
    /// The longest reference, notice or call input that it accepts in one message, in bytes.
    pub max_payload: u32,
}

canonical!(struct LedgerInfo {
    name, kind, replicas, governors, governor_quorum, max_clock_skew_ms, max_payload
});

impl LedgerInfo {
    /// The greatest `max_payload`. A body with that much data fits in [`MAX_BODY`](crate::MAX_BODY).
    pub const MAX_PAYLOAD: u32 = 1 << 20;
    /// The allowed values of `max_payload`. Every ledger accepts the most that a contract can send.
    pub const PAYLOADS: RangeInclusive<u32> = 64 << 10..=Self::MAX_PAYLOAD;

    /// The name that `up` and `init` give to a ledger whose operator chose none.
    pub fn default_name(ledger: LedgerId) -> String {
        let cities = ["london", "frankfurt", "new-york", "tokyo", "singapore", "zurich"];
        cities.get(ledger.index()).map_or_else(|| format!("ledger-{ledger}"), |&it| it.to_owned())
    }

    /// Whether no key counts twice, and both quorums can be met by a list of signatures.
    fn has_sound_keys(&self) -> bool {
        let distinct = |keys: &[_]| BTreeSet::<&VerifyingKey>::from_iter(keys).len() == keys.len();
        (1..=MAX_KEYS).contains(&self.replicas.len())
            && self.governors.len() <= MAX_KEYS
            && distinct(&self.replicas)
            && distinct(&self.governors)
            && (2..=self.governors.len()).contains(&self.governor_quorum.into())
    }
}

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
    /// The ledger that locks and releases it. The others mint and burn it.
    pub home: LedgerId,
    /// How many decimal places its smallest unit has: 2 if amounts count cents.
    pub decimals: u8,
}

canonical!(struct AssetInfo { name, home, decimals });

impl AssetInfo {
    /// The assets that `up` and `init` give to a network of so many `ledgers` that lists none.
    pub fn defaults(ledgers: u16) -> Vec<Self> {
        let asset = |(name, home, decimals): (&str, u16, u8)| Self {
            name: name.to_owned(),
            home: LedgerId(home % ledgers.max(1)),
            decimals,
        };
        [("EUR", 1, 2), ("USD", 2, 2), ("GBP", 0, 2), ("JPY", 3, 0)].map(asset).into()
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

canonical!(struct RegisterEntries { ledgers <= MAX_LEDGERS, assets <= MAX_ASSETS });

impl RegisterEntries {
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

    /// The register that has the entries of genesis and then those `added`. It is not checked.
    pub(crate) fn with_added(&self, added: &RegisterEntries) -> Self {
        let ledgers = [&self.genesis.ledgers[..], &added.ledgers].concat();
        let assets = [&self.genesis.assets[..], &added.assets].concat();
        Self {
            genesis: self.genesis.clone(),
            entries: Arc::new(RegisterEntries { ledgers, assets }),
        }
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
        RegisterEntries {
            ledgers: self.ledgers()[self.genesis.ledgers.len()..].into(),
            assets: self.assets()[self.genesis.assets.len()..].into(),
        }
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

    /// Checks that every entry is sound (section 3). Genesis, a join and a recovery all use this.
    pub fn check(&self) -> Result<(), VerifyError> {
        // Section 3: names are well formed, and unique among the ledgers and among the assets.
        check_names(self.ledgers().iter().map(|it| &it.name))?;
        check_names(self.assets().iter().map(|it| &it.name))?;
        for (ledger, info) in self.ledger_ids().zip(self.ledgers()) {
            // Section 3: there are at most 1,024 ledgers, and each has sound keys.
            if ledger.index() >= MAX_LEDGERS || !info.has_sound_keys() {
                return Err(VerifyError::UnsoundLedger { ledger });
            }
            // Section 3: `max_payload` is from 64 KiB to 1 MiB. Every source acts on that number.
            if !LedgerInfo::PAYLOADS.contains(&info.max_payload) {
                return Err(VerifyError::UnsoundLedger { ledger });
            }
        }
        for (asset, info) in self.asset_ids().zip(self.assets()) {
            // Section 3: there are at most 1,024 assets, and each has a home and at most 30 decimals.
            let has_home = self.ledger(info.home).is_some();
            if asset.index() >= MAX_ASSETS || !has_home || info.decimals > MAX_DECIMALS {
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
