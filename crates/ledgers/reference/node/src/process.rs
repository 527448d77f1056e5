//! The replica process: its configuration file, its data directory, its sockets and its threads.
//!
//! If the store is found to be damaged, it is quarantined and the replica restarts to rebuild it.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_aggregator::await_admission;
use tidewater_ledger_rpc::{Class, Mesh, pb::diagnostics_server::DiagnosticsServer};
use tidewater_ledger_state::LedgerConfig;
use tidewater_ledger_store::{Directory, Disk, Options, Store};
use tidewater_net::tonic::service::Routes;
use tidewater_net::{
    Access, Dialer, Limits, Listing, Metrics, Network, Proxy, PublicAccess, Runtimes,
    checksummed_file, keyfile, serve_on, versioned_toml,
};
use tidewater_protocol::{LedgerId, SigningKey};
use tokio::runtime::{Builder, Runtime};

use crate::consensus::simplex::ConsensusWal;
use crate::error::FatalError;
use crate::execution::committer::Timings;
use crate::p2p::peers::Links;
use crate::replica::Replica;
use crate::runtime::tokio::TokioRuntime;
use crate::store_seal;
use crate::wiring::Setup;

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
    // Lets a ledger of one replica lose a disk and no block. It is off because it doubles the writes,
    // and a ledger of four has four copies. Turn it on for a ledger of one. See
    // journal/decisions/backup-and-restore.md.
    /// A folder on another volume, to which the store is written as well.
    pub mirror: Option<PathBuf>,
    /// The listen address for nodes and listed clients.
    pub listen: SocketAddr,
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
    // off because they are how a ledger learns that its data is old. Turn it on for one start, if
    // they are gone for good and the data is surely the newest. See journal/decisions/restores-and-clocks.md.
    /// Starts without asking the validators. This is for a ledger whose committee is gone for good.
    /// If the data is in fact old, the ledger forks and is frozen.
    #[serde(default)]
    pub skip_validator_checks: bool,
    /// A proxy through which to reach other nodes.
    pub proxy: Option<Proxy>,
}

impl Config {
    /// The genesis state and parameters that `network` gives this replica's ledger.
    pub fn ledger_config(&self, network: &Network) -> Result<LedgerConfig, FatalError> {
        let keys = network.read_keys(&self.network, self.ledger)?;
        let rules = network.file().parameters;
        let mut ledger_config = LedgerConfig::new((**network.genesis()).clone(), self.ledger, keys);
        ledger_config.opening_balance = rules.opening_balance.into();
        ledger_config.accounts_elsewhere = network.accounts_elsewhere(self.ledger);
        let names = network.ledger(self.ledger).map(|entry| entry.addresses.clone());
        ledger_config.names = names.into_iter().flatten().collect();
        ledger_config.lane_limit = rules.lane_limit;
        ledger_config.limits.cap = rules.limits.cap.into();
        ledger_config.limits.budget = rules.limits.budget();
        ledger_config.state_bytes = rules.state_bytes;
        ledger_config.state_quota = rules.state_quota;
        ledger_config.checkpoint_ms = rules.checkpoint_ms.get();
        ledger_config.snapshots.ms = rules.snapshot_ms;
        Ok(ledger_config.admitted_by(network.admission(self.ledger).unwrap_or_default()))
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

    pub(crate) fn admission_file(&self) -> PathBuf {
        self.data.join("admission")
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
            let dialer =
                Dialer::new(&keyfile::read_signing_key(&self.key)?).through(self.proxy.clone());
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

/// Hooks that wrap a replica's network I/O. The defaults give an honest replica.
pub trait IoHooks {
    /// The links through which the replica sends to its peers.
    fn links(&self, mesh: Mesh) -> Arc<dyn Links> {
        Arc::new(mesh)
    }

    /// The gRPC services that the replica offers to clients.
    fn routes(&self, replica: Replica) -> Routes {
        crate::rpc::service(replica)
    }
}

struct NoHooks;

impl IoHooks for NoHooks {}

impl Links for Mesh {
    fn send(&self, peer: u16, class: Class, frame: Bytes) {
        Mesh::send(self, peer, class, frame);
    }

    fn withdraw(&self, frame: &Bytes) {
        Mesh::withdraw(self, frame);
    }
}

/// Runs a replica until it fails.
pub fn run(config: &Config) -> FatalError {
    run_with(config, &NoHooks)
}

/// Runs a replica with custom I/O hooks, until it fails.
pub fn run_with(config: &Config, hooks: &impl IoHooks) -> FatalError {
    match Process::prepare(config) {
        Ok(process) => process.run(hooks),
        Err(failure) => failure,
    }
}

struct Process<'a> {
    config: &'a Config,
    network: Network,
    ledger_config: LedgerConfig,
    key: SigningKey,
    disk: Arc<dyn Disk>,
}

impl<'a> Process<'a> {
    fn prepare(config: &'a Config) -> Result<Self, FatalError> {
        config.check_no_fork()?;
        let network = config.await_admission()?;
        let key = keyfile::read_signing_key(&config.key)?;
        let ledger_config = config.ledger_config(&network)?;
        let disk = config.open_disk()?;
        Ok(Self { config, network, ledger_config, key, disk })
    }

    fn run(&self, hooks: &impl IoHooks) -> FatalError {
        loop {
            // Dropping a runtime waits for every thread, so nothing is still writing after it.
            let Err(failure) = match SocketThreads::start() {
                Ok(threads) => threads.peers.block_on(self.serve(hooks, &threads)),
                Err(error) => return FatalError::Threads(error),
            };
            if let FatalError::Forked(header) = &failure {
                return self.config.record_fork(header).err().unwrap_or(failure);
            } else if !failure.is_damage() || self.config.mirror.is_some() {
                // The next start replaces a damaged store by its mirror.
                return failure;
            }
            checksummed_file::DAMAGE.inc();
            tracing::error!(%failure, "the store is damaged; rebuilding it from what is intact and from the peers");
            if let Err(error) = Store::quarantine(&*self.disk) {
                return error.into();
            }
        }
    }

    async fn serve(
        &self,
        hooks: &impl IoHooks,
        threads: &SocketThreads,
    ) -> Result<std::convert::Infallible, FatalError> {
        let Self { config, network, ledger_config, key, disk } = self;
        let contacts = network.replica_contacts(config.ledger);
        let me = contacts.iter().position(|contact| contact.identity == key.verifying_key());
        let me = me.ok_or(FatalError::ForeignKey(config.ledger))? as u16;
        let listen = |at| {
            let _there = threads.handshakes.enter();
            tidewater_net::listen(at).map_err(|error| FatalError::Listen(at, error))
        };
        let (listener, metrics_listener) =
            (listen(config.listen)?, config.metrics.map(listen).transpose()?);

        let options = config.store_options(network, ledger_config);
        // Both versions are checked before either directory is changed.
        Store::check_versions(disk.clone(), options)?;
        let votes = config.votes_folder();
        let wal = ConsensusWal::open(&Directory::open(&votes)?)
            .map_err(|e| FatalError::File(votes.clone(), e))?;
        let address = &contacts[usize::from(me)].address;
        let share =
            || tidewater_net::default_keep_bytes(network, address, &config.data.join("keep-bytes"));
        let keep_bytes = config.keep_bytes.map_or_else(share, Ok);
        let keep_bytes =
            keep_bytes.map_err(|error| FatalError::File(config.data.clone(), error))?;
        tracing::info!(keep_bytes, "keeping the newest blocks and messages beyond the retention");
        let options = Options { keep_bytes, ..options };
        if wal.was_damaged() {
            checksummed_file::DAMAGE.inc();
            tracing::error!(
                "the consensus write-ahead log is damaged; rejoining as with a lost one"
            );
        }
        let store = Store::open(disk.clone(), options)?;
        // The marker goes first. A crash in between then leaves a log that counts as lost.
        if keyfile::take_first_start_marker(&config.key) && store.committed().0 == 0 {
            wal.record_first_start().map_err(FatalError::Wal)?;
        }
        wal.seal(&votes, &config.key.with_extension("votes-folder")).map_err(FatalError::Wal)?;
        let sealing = wal.clone().keep_sealed(votes);
        let dialer = Dialer::new(key).through(config.proxy.clone());
        let (mesh, inbox, peer_service) = Mesh::start(&dialer, contacts, me);
        let runtimes = Runtimes {
            clients: threads.clients.handle().clone(),
            nodes: threads.nodes.handle().clone(),
            peers: threads.peers.handle().clone(),
            peer_throttles: mesh.throttles(),
        };
        let (ledger_config, links, timings) =
            (ledger_config.clone(), hooks.links(mesh), timings(config)?);
        let proof_file = config.data.join("shown-proofs");
        let sockets = tidewater_server::Sockets::new(dialer.clone(), network.clone(), proof_file);
        let validators = (!config.skip_validator_checks).then(|| Arc::new(sockets) as _);
        let setup = Setup {
            config: ledger_config,
            key: key.clone(),
            store,
            wal,
            links,
            inbox,
            validators,
            timings,
        };
        let (replica, failure) = Replica::start(TokioRuntime::new(), setup)?;

        let there = threads.nodes.enter();
        if let Some(listener) = metrics_listener {
            let metrics = Metrics::new();
            tokio::spawn(crate::metrics::report(replica.clone(), metrics.clone()));
            tokio::spawn(metrics.serve(listener));
        }
        let served = Replica { read_policy: network.read_policy().into(), ..replica.clone() };
        let routes = hooks.routes(served).add_service(peer_service);
        let routes = routes.add_service(DiagnosticsServer::new(replica.clone()));
        let (network, key, waiting) = (network.clone(), key.clone(), replica.clone());
        let listing = move |identity: &_| {
            // A validator that has left must still sign its handover, and see it final before it
            // erases its key.
            let has_joined = || {
                let state = replica.state();
                let ledgers = &state.relay_state().committee().added().ledgers;
                ledgers.iter().any(|it| it.replicas.contains(identity))
                    || state.relay_state().lists_validator(identity, state.header().time_ms)
            };
            network.listing(identity).or_else(|| has_joined().then_some(Listing::Node))
        };
        let access = Access { listing, public: config.public, limits: Limits::default() };
        let serving = async move { serve_on(listener, &key, routes, access, runtimes).await };
        let serving = threads.handshakes.spawn(serving);
        drop(there);
        let stores =
            Vec::from_iter([config.store_folder()].into_iter().chain(config.mirror.clone()));
        tokio::select! {
            failure = failure => Err(failure),
            failure = config.await_operators_word(&waiting) => Err(failure),
            error = sealing => Err(FatalError::Wal(error)),
            failure = store_seal::keep_renewed(&stores, &config.key, &waiting) => Err(failure),
            Ok(Err(error)) = serving => Err(FatalError::Listen(config.listen, error)),
        }
    }
}

/// One thread for each class of caller, so that no class can delay another. Consensus, signature
/// checks and the disk have their own threads.
struct SocketThreads {
    peers: Runtime,
    /// The thread for validators and listed relayers.
    nodes: Runtime,
    /// The thread for listed clients. The server itself starts the thread for unauthenticated
    /// clients.
    clients: Runtime,
    handshakes: Runtime,
}

impl SocketThreads {
    fn start() -> io::Result<Self> {
        let start = |name| {
            Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build()
        };
        Ok(Self {
            peers: start("peers")?,
            nodes: start("nodes")?,
            clients: start("clients")?,
            handshakes: start("handshakes")?,
        })
    }
}

fn timings(config: &Config) -> Result<Timings, FatalError> {
    let Some(path) = &config.timings else { return Ok(Box::new(|_, _, _| {})) };
    let file = OpenOptions::new().create(true).append(true).open(path);
    let file = file.map_err(|error| FatalError::File(path.clone(), error))?;
    Ok(Box::new(move |height, final_us, stored_us| {
        let _ = (&file).write_all(format!("{} {final_us} {stored_us}\n", height.0).as_bytes());
    }))
}
