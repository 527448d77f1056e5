//! A replica's configuration file, and the places of its data.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_aggregator::await_admission;
use tidewater_connector::AddressBook;
use tidewater_ledger_state::LedgerConfig;
use tidewater_ledger_store::Options;
use tidewater_net::{Dialer, Endpoint, Network, Proxy, PublicAccess, keyfile, versioned_toml};
use tidewater_protocol::{Digest, LedgerId, SigningKey};
use tokio::runtime::Builder;

use crate::error::FatalError;

/// A replica's TOML file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file. The ledger's file of account keys is in the same directory.
    pub network: PathBuf,
    /// The ledger that this replica belongs to.
    pub ledger: LedgerId,
    /// The file with the replica's secret key, which identifies the replica.
    pub key: PathBuf,
    /// The data directory.
    pub data: PathBuf,
    // Lets a replica lose a disk and no block. It is off because it doubles the writes, and replicas on
    // four hosts are four copies. Turn it on if one host has most of a ledger's replicas. See
    // journal/decisions/failure-domains.md.
    /// A folder on another volume, to which the store is written as well.
    pub mirror: Option<PathBuf>,
    /// The owner's declaration that the ledger may have all its copies in one failure domain.
    #[serde(default)]
    pub single_copy: bool,
    /// If the ledger is a successor, the digest of its `accounts-N.opening`. It does not start without that file.
    pub opening: Option<Digest>,
    /// The listen address for nodes and listed clients.
    pub listen: SocketAddr,
    /// The address at which other nodes reach this one, once it has moved (docs/operating/moving.md).
    pub announce: Option<Endpoint>,
    /// The listener for unauthenticated clients.
    #[serde(default)]
    pub public: PublicAccess,
    /// The listen address for metrics and health checks.
    pub metrics: Option<SocketAddr>,
    /// The retention period for receipts, notices and acknowledged messages, in seconds.
    #[serde(default = "Config::default_retention_s")]
    pub retention_s: u64,
    /// How many bytes of the newest blocks and messages outlast the retention period, for other
    /// ledgers' restores. The default is [`tidewater_net::default_keep_bytes`] of `data`.
    pub keep_bytes: Option<u64>,
    /// The additional retention of the Merkle nodes for consistency proofs, one week by default. A
    /// validator that is offline for longer abstains on this ledger until the next epoch.
    pub proof_retention_s: Option<u64>,
    // Lets an audit tell the stages of a delivery apart. Its cost was not measured. It is off because
    // only a measurement reads the file. Turn it on to measure a network on several machines. See
    // journal/measurements/separate-machines.md.
    /// A file that gets a line for each block: its height, and when it was decided and became
    /// durable.
    pub timings: Option<PathBuf>,
    // Lets a ledger start while more than f validators are down. The gain was not measured. It is
    // off because they are how a ledger learns that its whole disks were rolled back. Turn it on for
    // one start, if they are gone for good. See journal/decisions/operators-word.md.
    /// Starts although the validators or other ledgers do not answer. This is for a ledger whose
    /// committee is gone for good. Its replicas still need their own data, and no later signed header
    /// may be shown to them.
    #[serde(default)]
    pub skip_validator_checks: bool,
    /// A proxy through which to reach other nodes.
    pub proxy: Option<Proxy>,
}

impl Config {
    /// The genesis state and parameters that `network` gives this replica's ledger.
    pub fn ledger_config(&self, network: &Network) -> Result<LedgerConfig, FatalError> {
        self.check_opening()?;
        crate::genesis::ledger_config(network, &self.network, &self.opening_file(), self.ledger)
    }

    /// Fails if this is a successor's replica, and its opening balances are missing or are others.
    pub(crate) fn check_opening(&self) -> Result<(), FatalError> {
        let (Some(digest), file) = (self.opening, self.opening_file()) else { return Ok(()) };
        let problem = match std::fs::read(&file) {
            Ok(bytes) if Digest::of(&bytes) == digest => return Ok(()),
            Ok(_) => "it has other opening balances than this successor's".into(),
            Err(error) => format!("this successor needs its opening balances: {error}"),
        };
        let advice = "Copy the file from the host that ran `ledger candidate`, or from a backup";
        Err(FatalError::File(file, std::io::Error::other(format!("{problem}. {advice}"))))
    }

    /// The file of the ledger's opening balances, which only a successor has.
    pub(crate) fn opening_file(&self) -> PathBuf {
        Network::opening_path(&self.network, self.ledger)
    }

    pub(crate) fn store_options(&self, network: &Network, ledger: &LedgerConfig) -> Options {
        let mut options = Options::new(network.id(), self.ledger, network.ledgers().len() as u16);
        options.genesis = ledger.genesis_digest();
        options.retention_ms = self.retention_s.saturating_mul(1000);
        if let Some(seconds) = self.proof_retention_s {
            options.proof_retention_ms = seconds.saturating_mul(1000);
        }
        options
    }

    /// The folder of the replica's store.
    pub fn store_folder(&self) -> PathBuf {
        self.data.join("store")
    }

    pub(crate) fn votes_folder(&self) -> PathBuf {
        self.data.join("engine")
    }

    pub(crate) fn ring_file(&self) -> PathBuf {
        self.data.join("revisions")
    }

    /// The file in which the replica of a ledger that has joined keeps its admission.
    pub fn admission_file(&self) -> PathBuf {
        self.data.join("admission")
    }

    /// Opens the replica's address book, whose dialer calls with `key`.
    pub fn address_book(
        &self,
        network: &Network,
        key: &SigningKey,
    ) -> Result<AddressBook, FatalError> {
        let (dialer, file) =
            (Dialer::new(key).through(self.proxy.clone()), self.data.join("addresses"));
        AddressBook::of_node(network, dialer, file.clone())
            .map_err(|error| FatalError::File(file, error))
    }

    /// The default retention period: ten minutes.
    pub fn default_retention_s() -> u64 {
        600
    }

    /// Reads the network file. If this ledger is not in it, waits until the committee has admitted
    /// the ledger, and returns the network with it.
    pub fn await_admission(&self) -> Result<Network, FatalError> {
        let (network, file) = (Network::load(&self.network)?, self.admission_file());
        if network.has_joined(self.ledger) {
            let key = keyfile::read_node_keys(&self.key)?.remove(0);
            let dialer = self.address_book(&network, &key)?.dialer();
            let runtime = Builder::new_current_thread().enable_all().build();
            let admitted = await_admission(&network, &dialer, self.ledger, &file);
            tidewater_net::durable_file::create_folder(&self.data)
                .and_then(|()| runtime?.block_on(admitted))
                .map_err(|error| FatalError::File(file, error))?;
        }
        Ok(network.latest())
    }

    /// Reads the file, whose paths are relative to its own directory.
    pub fn load(file: &Path) -> Result<Self, FatalError> {
        versioned_toml::load_config(file, |it: &mut Self| {
            [&mut it.network, &mut it.key, &mut it.data]
                .into_iter()
                .chain(&mut it.mirror)
                .chain(&mut it.timings)
                .collect()
        })
        .map_err(|error| FatalError::File(file.into(), error))
    }
}
