//! The network file, `network.toml`: everything that is needed to join a network or to verify its
//! proofs.
//!
//! The network's id is a digest of the relay's genesis: the committee, the register and three rules.
//! A reference ledger binds its accounts and parameters in its genesis block instead. So two nodes
//! that disagree on a key or a rule accept none of each other's signatures. The file is trusted.

use std::{
    collections::BTreeMap,
    fs, io,
    num::NonZeroU64,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    AccountAddress, Address, Addresses, AssetInfo, Budget, Committee, CommitteeChange, Digest,
    Epoch, Genesis, LedgerId, LedgerInfo, LedgerKind, NetworkId, Register, RegisterEntries,
    ValidatorInfo, VerifyError, VerifyingKey, faults,
};

use tokio::sync::watch;

use crate::{Contact, LedgerAccess, Listing, NodeName, ReadPolicy};

/// The file format's version. A file that names none has version 1.
const VERSION: i64 = 3;

/// The rules that every ledger of a network follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Parameters {
    /// What each genesis account holds of each asset.
    pub opening_balance: u64,
    /// How many unacknowledged messages a lane may hold.
    pub lane_limit: u64,
    /// The time between a busy ledger's checkpoints. A shorter one costs more processor time.
    /// No rule depends on it, so replicas may differ in it.
    pub checkpoint_ms: NonZeroU64,
    /// The least block time from one snapshot to the next.
    pub snapshot_ms: u64,
    /// The bytes of lasting state that each ledger holds beyond its genesis.
    pub state_bytes: u64,
    /// The most of them that a genesis account and all that it creates may hold without a grant.
    pub state_quota: u64,
    /// How far a source's clock may be ahead of a destination's before deliveries have to wait,
    /// unless the source's entry gives its own value.
    pub max_clock_skew_ms: u64,
    /// How long a recovery is pending on a ledger that no evidence has frozen, in milliseconds.
    pub recovery_delay_ms: u64,
    /// The limits with which every lane and asset starts.
    pub limits: InitialLimits,
    /// The fewest validators in a committee. The default is 3f + 1, for the genesis committee's f.
    pub min_committee: Option<u16>,
    /// How long a validator that has left the committee keeps its key for ledgers that have not
    /// handed over.
    pub handover_deadline_ms: u64,
}

/// The limits with which every lane and asset starts (docs/operating/limits.md).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct InitialLimits {
    /// The cap: the highest position with one source that a credit may lead to.
    pub cap: u64,
    /// The bytes a second that a ledger accepts from each source, and from its own users.
    pub bytes_per_s: u64,
    /// The fuel a second that a ledger accepts from each source, and from its own users.
    pub fuel_per_s: u64,
}

impl Default for InitialLimits {
    fn default() -> Self {
        let Budget { bytes_per_s, fuel_per_s } = Budget::default();
        Self { cap: 1_000_000_000_000, bytes_per_s, fuel_per_s }
    }
}

impl InitialLimits {
    /// Returns the two rates as a budget.
    pub fn budget(&self) -> Budget {
        Budget { bytes_per_s: self.bytes_per_s, fuel_per_s: self.fuel_per_s }
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            opening_balance: 1_000_000_000_000,
            lane_limit: 16_000_000,
            checkpoint_ms: NonZeroU64::new(40).expect("it is not zero"),
            snapshot_ms: 20_000,
            state_bytes: 2 << 30,
            state_quota: 4 << 20,
            max_clock_skew_ms: 2000,
            recovery_delay_ms: 24 * 3_600_000,
            limits: InitialLimits::default(),
            min_committee: None,
            handover_deadline_ms: 7 * 24 * 3_600_000,
        }
    }
}

/// One replica of a ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaEntry {
    /// The key that it signs headers with, and proves in TLS.
    pub identity: VerifyingKey,
    /// The listening address, as `host:port`.
    pub address: String,
}

/// One member of a committee, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorEntry {
    /// What operators call it. Like its address, this is not part of the network's id.
    pub name: NodeName,
    /// Its keys.
    #[serde(flatten)]
    pub member: ValidatorInfo,
    /// The listening address, as `host:port`.
    pub address: String,
}

impl ValidatorEntry {
    /// Returns the members of `committee` with their addresses, by validator index.
    pub fn join(committee: &Committee, addresses: &Addresses) -> Vec<Self> {
        let pairs = committee.members().iter().cloned().zip(addresses.validators.iter().cloned());
        pairs
            .map(|(member, Address { number, endpoint })| Self {
                name: NodeName::Validator(number),
                member,
                address: endpoint,
            })
            .collect()
    }

    /// The committee that `validators` make, and its addresses.
    pub fn split(validators: &[Self]) -> Result<(Committee, Addresses), VerifyError> {
        let entry = |it: &Self| match it.name {
            NodeName::Validator(number) => {
                Ok((it.member.clone(), Address { number, endpoint: it.address.clone() }))
            }
            _ => Err(VerifyError::BadAddresses),
        };
        let (members, addresses) = validators.iter().map(entry).collect::<Result<_, _>>()?;
        let (committee, addresses) = (Committee::new(members)?, Addresses::new(addresses));
        addresses.check(&committee).map(|()| (committee, addresses))
    }

    /// Returns the validator's contact details.
    pub fn contact(&self) -> Contact {
        Contact {
            name: self.name.to_string(),
            address: self.address.clone(),
            identity: self.member.identity,
        }
    }
}

/// One ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerEntry {
    /// The ledger's name, such as `frankfurt`.
    pub name: String,
    /// The software that runs it.
    #[serde(default)]
    pub kind: LedgerKind,
    /// How many accounts a reference ledger opens with.
    #[serde(default)]
    pub accounts: u64,
    /// The SHA-256 of the file of their keys, 32 bytes each: see [`Network::keys_path`].
    #[serde(default)]
    pub keys_digest: Digest,
    /// The accounts that have a name, such as an IBAN, as a second address: their numbers, by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub addresses: BTreeMap<AccountAddress, u64>,
    /// The longest reference, text or call input that the ledger accepts, within
    /// [`LedgerInfo::PAYLOADS`].
    pub max_payload: u32,
    /// The ledger's own value for [`Parameters::max_clock_skew_ms`].
    pub max_clock_skew_ms: Option<u64>,
    /// The keys of the ledger's governors, who can order a governance recovery.
    pub governors: Vec<VerifyingKey>,
    /// How many governors must sign an order.
    pub governor_quorum: u16,
    /// Its replicas, by index.
    pub replicas: Vec<ReplicaEntry>,
}

/// The contents of a network file, not yet validated.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    /// The identity keys of the relayers whom nodes serve apart from the public. Anyone else may relay too.
    /// Like the addresses, this is not part of the network's id, and each operator may edit its own copy.
    #[serde(default)]
    pub relayers: Vec<VerifyingKey>,
    /// The identity keys of the clients, such as gateways and banks, whom nodes serve apart from the public.
    /// Each operator may edit this too. A node that is closed to the public serves no other client.
    #[serde(default)]
    pub clients: Vec<VerifyingKey>,
    /// Where to dial the nodes that have joined since genesis, by name, in place of the addresses that the
    /// committee decided on. Relayers, gateways and commands use it. Each operator may edit this too.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub addresses: BTreeMap<NodeName, String>,
    /// The changes of committee that an earlier release decided after attempt 0, by the digests of their
    /// proposals. `tidewater upgrade` lists them. This is not part of the network's id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_changes: Vec<Digest>,
    /// Who may read each ledger, by its name (docs/operating/privacy.md). Without this table every ledger is open.
    /// It is not part of the network's id, and each operator may edit its own copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub access: Option<BTreeMap<String, LedgerAccess>>,
    /// The ledgers' rules.
    pub parameters: Parameters,
    /// The ledgers, by id.
    pub ledgers: Vec<LedgerEntry>,
    /// The assets, by id.
    pub assets: Vec<AssetInfo>,
    /// The genesis committee, by validator index.
    pub validators: Vec<ValidatorEntry>,
}

impl NetworkFile {
    fn min_committee(&self) -> u16 {
        self.parameters.min_committee.unwrap_or((3 * faults(self.validators.len()) + 1) as u16)
    }
}

impl LedgerEntry {
    /// The default `max_payload`.
    pub const MAX_PAYLOAD: u32 = LedgerInfo::MAX_PAYLOAD;

    /// The entry for a registered ledger with no accounts, whose replicas listen at `addresses`.
    pub fn new(info: &LedgerInfo, addresses: impl IntoIterator<Item = String>) -> Self {
        let replica = |(&identity, address)| ReplicaEntry { identity, address };
        Self {
            name: info.name.clone(),
            kind: info.kind,
            accounts: 0,
            addresses: BTreeMap::new(),
            keys_digest: Digest::default(),
            max_payload: info.max_payload,
            max_clock_skew_ms: Some(info.max_clock_skew_ms),
            governors: info.governors.clone(),
            governor_quorum: info.governor_quorum,
            replicas: info.replicas.iter().zip(addresses).map(replica).collect(),
        }
    }

    /// The ledger's entry in the register.
    pub fn info(&self, parameters: &Parameters) -> LedgerInfo {
        LedgerInfo {
            name: self.name.clone(),
            kind: self.kind,
            replicas: self.replicas.iter().map(|replica| replica.identity).collect(),
            governors: self.governors.clone(),
            governor_quorum: self.governor_quorum,
            max_clock_skew_ms: self.max_clock_skew_ms.unwrap_or(parameters.max_clock_skew_ms),
            max_payload: self.max_payload,
        }
    }
}

/// Why a network file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    /// A file cannot be read or written.
    #[error("cannot use {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    /// The file is not a network file.
    #[error("{} is not a network file: {}", .0.display(), .1)]
    Syntax(PathBuf, Box<toml::de::Error>),
    /// The file was written by another release.
    #[error("{} has version {}, and this release reads version {VERSION}. Nothing was changed: use the release that made this network, or make a new network in another folder", .0.display(), .1)]
    UnknownVersion(PathBuf, String),
    /// The file's settings are invalid.
    #[error("the network file is invalid: {0}")]
    Invalid(String),
    /// A file of account keys is not the one that the network file names.
    #[error("{} is damaged or of another network: copy it again from where network.toml came", .0.display())]
    ForeignKeys(PathBuf),
    /// The network file is not the one that its folder was made for.
    #[error("{} describes another network than this folder was made for, which is {}", .0.display(), .1)]
    Foreign(PathBuf, String),
}

/// The longest register that a process has verified.
#[derive(Debug)]
pub(crate) struct Latest {
    pub network_file: Arc<NetworkFile>,
    pub genesis: Arc<Genesis>,
    /// The epoch of the trust anchor from which it was verified.
    pub anchor: Epoch,
    /// The verified changes that follow genesis and each trust anchor, by its epoch and committee.
    pub changes: BTreeMap<(Epoch, Digest), KeptChanges>,
}

/// The changes that follow one committee.
#[derive(Debug)]
pub(crate) struct KeptChanges {
    /// The ledgers with lower ids had joined before the first change.
    pub ledgers_before: usize,
    pub changes: Vec<CommitteeChange>,
}

/// A validated network file, with its genesis. Cloning is cheap.
///
/// A value never changes. [`latest`](Self::latest) returns one with the ledgers and assets that
/// have been added since.
#[derive(Clone, Debug)]
pub struct Network {
    pub(crate) network_file: Arc<NetworkFile>,
    pub(crate) genesis: Arc<Genesis>,
    /// The file that it was read from, if any.
    pub(crate) path: Option<Arc<Path>>,
    /// The state that all clones share.
    pub(crate) latest: watch::Sender<Latest>,
}

impl Network {
    /// Validates a network file, and derives the genesis from it.
    pub fn new(network_file: NetworkFile) -> Result<Self, NetworkError> {
        if network_file.assets.is_empty() {
            return Err(NetworkError::Invalid("there must be an asset".into()));
        }
        if !network_file.parameters.limits.budget().is_valid() {
            return Err(NetworkError::Invalid("a budget's rates must be from 1 to 2^36".into()));
        }
        for entry in &network_file.ledgers {
            let is_bad = |(name, number): &(&AccountAddress, &u64)| {
                name.iter().all(u8::is_ascii_digit) || **number >= entry.accounts
            };
            if let Some((name, _)) = entry.addresses.iter().find(is_bad) {
                let why = "must not be a number, and must name a genesis account";
                return Err(NetworkError::Invalid(format!("the address {name} {why}")));
            }
        }
        let accounts: u128 = network_file.ledgers.iter().map(|it| u128::from(it.accounts)).sum();
        if accounts.saturating_mul(network_file.parameters.opening_balance.into()) > u64::MAX.into()
        {
            let why = "all of an asset must fit in one balance, or a refund could be lost";
            return Err(NetworkError::Invalid(format!("{why}: lower `opening_balance`")));
        }
        let invalid = |refusal: VerifyError| NetworkError::Invalid(refusal.to_string());
        let (committee, addresses) =
            ValidatorEntry::split(&network_file.validators).map_err(invalid)?;
        let ledgers = network_file.ledgers.iter().map(|it| it.info(&network_file.parameters));
        let (ledgers, assets) = (ledgers.collect(), network_file.assets.clone());
        let mut genesis = Genesis {
            network: NetworkId::default(),
            committee,
            addresses,
            register: Register::new(RegisterEntries { ledgers, assets }),
            recovery_delay_ms: network_file.parameters.recovery_delay_ms,
            min_committee: network_file.min_committee(),
            handover_deadline_ms: network_file.parameters.handover_deadline_ms,
            anchors: Vec::new(),
            earlier_changes: network_file.earlier_changes.clone(),
        };
        genesis.network = genesis.derive_id();
        genesis.check().map_err(invalid)?;
        let (network_file, genesis) = (Arc::new(network_file), Arc::new(genesis));
        let latest = watch::Sender::new(Latest {
            network_file: network_file.clone(),
            genesis: genesis.clone(),
            anchor: Epoch(0),
            changes: BTreeMap::new(),
        });
        Ok(Self { network_file, genesis, path: None, latest })
    }

    /// The number of the account that has this `address` on a reference ledger: the number that the
    /// address spells, or the one that it names. The account need not exist.
    pub fn account_number(&self, ledger: LedgerId, address: &AccountAddress) -> Option<u64> {
        let text = address.to_string();
        let spelled = text.parse().ok().filter(|number: &u64| number.to_string() == text);
        spelled.or_else(|| self.ledger(ledger)?.addresses.get(address).copied())
    }

    /// The number of genesis accounts on the founding ledgers other than `ledger`. Their opening
    /// balances count as locked at each asset's home.
    pub fn accounts_elsewhere(&self, ledger: LedgerId) -> u64 {
        let founders = self.genesis.register.genesis_entries().ledgers.len();
        let entries = self.network_file.ledgers.iter().take(founders).enumerate();
        entries.filter(|(index, _)| *index != ledger.index()).map(|(_, it)| it.accounts).sum()
    }

    /// Reads and checks a `network.toml`, also against the id at [`pin_path`](Self::pin_path), if any.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, NetworkError> {
        let path = path.as_ref();
        let text = fs::read_to_string(path).map_err(|e| NetworkError::File(path.into(), e))?;
        let syntax = |error: toml::de::Error| NetworkError::Syntax(path.into(), error.into());
        let mut table: toml::Table = toml::from_str(&text).map_err(syntax)?;
        let found = table.remove("version").unwrap_or(1.into());
        if found.as_integer() != Some(VERSION) {
            return Err(NetworkError::UnknownVersion(path.into(), found.to_string()));
        }
        let network = Self::new(table.try_into().map_err(syntax)?)?;
        match fs::read_to_string(Self::pin_path(path)).as_deref().map(str::trim) {
            Ok(id) if id != network.id().to_string() => {
                Err(NetworkError::Foreign(path.into(), id.into()))
            }
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(NetworkError::File(Self::pin_path(path), error.kind().into()))
            }
            _ => Ok(Self { path: Some(path.into()), ..network }),
        }
    }

    /// Where the operator of the folder that this was loaded from keeps an adopted trust anchor.
    pub fn anchor_path(&self) -> Option<PathBuf> {
        Some(self.path.as_ref()?.with_file_name(format!("network-{:.16}.anchor", self.id())))
    }

    /// Returns the file that pins a folder's network id, so that even a node without data notices a
    /// wrong network file.
    pub fn pin_path(path: &Path) -> PathBuf {
        path.with_extension("id")
    }

    /// Writes a `network.toml`, durably.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), NetworkError> {
        let path = path.as_ref();
        let text = toml::to_string(self.file())
            .map_err(|error| NetworkError::Invalid(error.to_string()))?;
        crate::durable_file::create(path, format!("version = {VERSION}\n\n{text}").as_bytes())
            .map_err(|error| NetworkError::File(path.into(), error))
    }

    /// Returns the file of a ledger's genesis account keys, beside the network file at `path`.
    pub fn keys_path(path: &Path, ledger: LedgerId) -> PathBuf {
        path.with_file_name(format!("accounts-{}.keys", ledger.0))
    }

    /// Reads those keys, and checks them against this network file, which is at `path`.
    pub fn read_keys(&self, path: &Path, ledger: LedgerId) -> Result<Bytes, NetworkError> {
        let path = Self::keys_path(path, ledger);
        let keys = fs::read(&path).map_err(|error| NetworkError::File(path.clone(), error))?;
        match self.ledger(ledger) {
            Some(info) if info.keys_digest == Digest::of(&keys) => Ok(keys.into()),
            // The network file has no digest for a ledger that joined. Its genesis block binds the keys.
            Some(_) if self.has_joined(ledger) => Ok(keys.into()),
            _ => Err(NetworkError::ForeignKeys(path)),
        }
    }

    /// Returns the network's id, which every signature on it covers.
    pub fn id(&self) -> NetworkId {
        self.genesis.network
    }

    /// Returns the genesis, which is the root of trust.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Returns the ledgers and assets.
    pub fn register(&self) -> &Register {
        &self.genesis.register
    }

    /// Returns the file's contents.
    pub fn file(&self) -> &NetworkFile {
        &self.network_file
    }

    /// The ledgers' ids, in order.
    pub fn ledgers(&self) -> impl ExactSizeIterator<Item = LedgerId> + Clone + use<> {
        (0..self.network_file.ledgers.len() as u16).map(LedgerId)
    }

    /// Returns one ledger's entry, if the ledger exists.
    pub fn ledger(&self, ledger: LedgerId) -> Option<&LedgerEntry> {
        self.network_file.ledgers.get(usize::from(ledger.0))
    }

    /// A ledger's replicas, by index; none for an unknown ledger.
    pub fn replicas(&self, ledger: LedgerId) -> &[ReplicaEntry] {
        self.ledger(ledger).map_or(&[], |info| &info.replicas)
    }

    /// Returns the contacts of a ledger's replicas, by index.
    pub fn replica_contacts(&self, ledger: LedgerId) -> Vec<Contact> {
        let contact = |(index, replica): (u16, &ReplicaEntry)| Contact {
            name: NodeName::Replica(ledger, index).to_string(),
            address: replica.address.clone(),
            identity: replica.identity,
        };
        (0..).zip(self.replicas(ledger)).map(contact).collect()
    }

    /// Every replica, and every member of the first committee.
    pub fn contacts(&self) -> Vec<Contact> {
        let replicas = self.ledgers().flat_map(|ledger| self.replica_contacts(ledger));
        replicas.chain(self.file().validators.iter().map(ValidatorEntry::contact)).collect()
    }

    /// Returns the file's lists of who may read.
    pub fn read_policy(&self) -> ReadPolicy {
        let NetworkFile { access, relayers, .. } = self.file();
        let ledgers = access.clone().unwrap_or_default();
        ReadPolicy { is_open: access.is_none(), relayers: relayers.clone(), ledgers }
    }

    /// Returns the role in which this file lists `identity`. It lists no validator, because the
    /// founders may have left: a node lists those from its chain of committees.
    pub fn listing(&self, identity: &VerifyingKey) -> Option<Listing> {
        let NetworkFile { ledgers, relayers, clients, access, .. } = self.file();
        let tables = || access.iter().flat_map(BTreeMap::values);
        let is_clients =
            clients.contains(identity) || tables().any(|it| it.readers.contains(identity));
        let is_nodes = relayers.contains(identity)
            || tables().flat_map(|it| it.relayers.values()).any(|it| it.contains(identity))
            || ledgers.iter().flat_map(|l| &l.replicas).any(|r| r.identity == *identity);
        is_nodes.then_some(Listing::Node).or(is_clients.then_some(Listing::Client))
    }
}
