//! [`Network`]: a network file that has been read and validated, and the genesis that follows from it.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use tidewater_protocol::{
    AccountAddress, AppliedChange, Committee, Digest, Epoch, Genesis, LedgerId, NetworkId,
    Register, RegisterEntries, VerifyError, VerifyingKey,
};

use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Duration, Instant};

use crate::{
    Contact, LedgerEntry, Listing, NetworkFile, NodeName, ReadPolicy, ReplicaEntry, ValidatorEntry,
};

/// The file format's version. A file that names none has version 1.
const VERSION: i64 = 3;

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
    /// The newest verified committee, after the epochs of its trust anchor and of itself.
    pub committee: Option<((Epoch, Epoch), Committee)>,
}

/// The changes that follow one committee.
#[derive(Debug)]
pub(crate) struct KeptChanges {
    /// The ledgers with lower ids had joined before the first change.
    pub ledgers_before: usize,
    pub changes: Vec<AppliedChange>,
}

type Search = dyn Fn(Network) -> BoxFuture<'static, ()> + Send + Sync;

/// The state of [`Network::doubt_keys`].
#[derive(Default)]
pub(crate) struct KeySearch {
    /// When silence may start the next search, and the pause before that time.
    pub after_silence: Option<(Instant, Duration)>,
    pub search: Option<Box<Search>>,
    pub running: Option<Shared<BoxFuture<'static, ()>>>,
    /// When the last search ended, if it found nothing.
    pub ended: Option<Instant>,
    /// How long after that the next may begin.
    pub pause: Duration,
}

impl std::fmt::Debug for KeySearch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("KeySearch").finish_non_exhaustive()
    }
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
    pub(crate) key_search: Arc<Mutex<KeySearch>>,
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
            ring: Default::default(),
        };
        let committee =
            genesis.committee_under(network_file.rules, &genesis.committee, Default::default());
        genesis.committee = committee.map_err(invalid)?;
        genesis.network = genesis.derive_id();
        genesis.check().map_err(invalid)?;
        let (network_file, genesis) = (Arc::new(network_file), Arc::new(genesis));
        let latest = watch::Sender::new(Latest {
            network_file: network_file.clone(),
            genesis: genesis.clone(),
            anchor: Epoch(0),
            changes: BTreeMap::new(),
            committee: None,
        });
        Ok(Self { network_file, genesis, path: None, latest, key_search: Arc::default() })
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
        if table.is_empty() {
            return Err(syntax(serde::de::Error::custom("it is empty")));
        }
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

    /// Returns the file in which processes keep the committee changes that they have verified.
    pub fn changes_path(&self) -> Option<PathBuf> {
        Some(self.anchor_path()?.with_extension("changes"))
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

    /// Where a successor's opening balances are, beside the network file at `path`.
    pub fn opening_path(path: &Path, ledger: LedgerId) -> PathBuf {
        Self::keys_path(path, ledger).with_extension("opening")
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

    /// A ledger's replicas with their first keys, by index; none for an unknown ledger.
    pub fn replicas(&self, ledger: LedgerId) -> &[ReplicaEntry] {
        self.ledger(ledger).map_or(&[], |info| &info.replicas)
    }

    /// Returns the contacts of a ledger's replicas, by index, with the keys of this value's ring.
    pub fn replica_contacts(&self, ledger: LedgerId) -> Vec<Contact> {
        let keys = self.genesis.keys(ledger).into_iter().flat_map(|it| &it.replicas);
        let contact = |(index, (replica, key)): (u16, (&ReplicaEntry, &VerifyingKey))| Contact {
            name: NodeName::Replica(ledger, index).to_string(),
            address: replica.address.clone(),
            identity: *key,
        };
        (0..).zip(self.replicas(ledger).iter().zip(keys)).map(contact).collect()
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
        let NetworkFile { relayers, clients, access, .. } = self.file();
        let genesis = self.latest_genesis();
        let tables = || access.iter().flat_map(BTreeMap::values);
        let is_clients =
            clients.contains(identity) || tables().any(|it| it.readers.contains(identity));
        let is_nodes = relayers.contains(identity)
            || tables().flat_map(|it| it.relayers.values()).any(|it| it.contains(identity))
            || genesis.is_replica(identity);
        let listed = is_nodes.then_some(Listing::Node).or(is_clients.then_some(Listing::Client));
        listed.or_else(|| Listing::if_retired(&genesis, identity))
    }
}
