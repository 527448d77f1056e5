//! What an agent and a sealer have in common as nodes: their keys, their threads and their services.

use std::convert::Infallible;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tidewater_aggregator::{await_admission, await_own_key};
use tidewater_connector::AddressBook;
use tidewater_connector::api::{self, Connector, OpenRequest, StoreStatus};
use tidewater_connector::pb::accounts_server::AccountsServer;
use tidewater_connector::pb::diagnostics_server::DiagnosticsServer;
use tidewater_connector::pb::history_server::HistoryServer;
use tidewater_connector::pb::relay_server::RelayServer;
use tidewater_host::{HostConfig, budget::Cost, limits::LimitsConfig};
use tidewater_net::tonic::service::{Routes, interceptor::InterceptedService};
use tidewater_net::{
    Access, Contact, Dialer, Limits, Listing, MAX_MESSAGE, Network, RuntimeThread, Runtimes,
    keyfile, listen, serve_on,
};
use tidewater_protocol::{Admission, AppliedChange, Digest, LedgerId};
use tidewater_server::rpc::{ArchiveService, Frontend};
use tidewater_server::{
    CertificateCache, LiveState, RelayService, Sockets, audit_checkpoints, await_new_keys,
    known_nodes, poll_validators, submit_close_pages, submit_conflicts, submit_handover_proofs,
};

use crate::accounts::AccountsService;
use crate::config::last_signed_file;
use crate::history::HistoryService;
use crate::ledger::{Agent, AgentLedger, wall_clock};
use crate::metrics::AgentMetrics;
use crate::proof::{Run, Store};
use crate::records::Records;
use crate::restore::RestoreGate;
use crate::retention::DEFAULT_RETENTION_S;
use crate::seals::Seals;
use crate::watchdog::Watchdog;
use crate::{AgentError, Config};

pub struct Node<'a> {
    pub config: &'a Config,
    pub network: Network,
    pub agent: Arc<Agent>,
    /// This node's address and key.
    pub contact: Contact,
    addresses: AddressBook,
    pub timings: Option<File>,
}

pub fn new_lease() -> u64 {
    rand::random_range(1..1 << 63)
}

fn ring_file(config: &Config) -> PathBuf {
    last_signed_file(config).with_extension("revisions")
}

/// One thread for each class of caller, so that none can delay another, or a step.
pub struct Threads {
    nodes: RuntimeThread,
    clients: RuntimeThread,
    pub handshakes: RuntimeThread,
}

impl Threads {
    pub fn start() -> std::io::Result<Self> {
        let start = RuntimeThread::start;
        Ok(Self {
            nodes: start("nodes")?,
            clients: start("clients")?,
            handshakes: start("handshakes")?,
        })
    }
}

/// The configuration of the host of `ledger`, as the network file gives it.
pub fn host_config(
    network: &Network,
    ledger: LedgerId,
    admission: Admission<AppliedChange>,
    genesis_state: Digest,
) -> HostConfig {
    let rules = network.file().parameters;
    let accounts_elsewhere = u128::from(network.accounts_elsewhere(ledger));
    HostConfig {
        genesis: (**network.genesis()).clone(),
        ledger,
        genesis_state,
        admission,
        opening_locked: u128::from(rules.opening_balance) * accounts_elsewhere,
        lane_limit: rules.lane_limit,
        limits: LimitsConfig { cap: rules.limits.cap.into(), budget: rules.limits.budget() },
        max_local_cost: Cost::LARGEST,
    }
}

impl<'a> Node<'a> {
    pub async fn new(
        config: &'a Config,
        connector: Arc<dyn Connector>,
        genesis_state: Digest,
    ) -> Result<Self, AgentError> {
        let network = Network::load(&config.network)?;
        let first = keyfile::read_node_keys(&config.key)?.remove(0);
        // A ledger that joins waits here. The file only saves a restart from asking the others again.
        let file = config.last_signed.as_ref().unwrap_or(&config.key).with_extension("admission");
        let book = file.with_extension("addresses");
        let open_book = |key| {
            let dialer = Dialer::new(key).through(config.proxy.clone()).following(&network);
            AddressBook::of_node(&network, dialer, book.clone()).map_err(AgentError::file(&book))
        };
        let dialer = open_book(&first)?.dialer();
        let admission = await_admission(&network, &dialer, config.ledger, &file).await;
        let admission = admission.map_err(AgentError::file(&file))?;
        let key = await_own_key(&network, &dialer, config.ledger, &config.key, &ring_file(config))
            .await?;
        let key = key.ok_or(AgentError::ForeignKey(config.ledger))?;
        let (addresses, network) = (open_book(&key)?, network.latest());
        let dialer = addresses.dialer();
        let replicas = network.replica_contacts(config.ledger);
        let index = replicas.iter().position(|it| it.identity == key.verifying_key());
        let index = index.ok_or(AgentError::ForeignKey(config.ledger))?;
        let host_config = Arc::new(host_config(&network, config.ledger, admission, genesis_state));
        let append = |path| {
            File::options().create(true).append(true).open(path).map_err(AgentError::file(path))
        };
        let timings = config.timings.as_deref().map(append).transpose()?;
        let (genesis, retired) =
            (host_config.genesis_digest(), keyfile::read_earlier_keys(&config.key));
        let mut records =
            Records::new(connector, &key, genesis).with_retired_keys(&retired, genesis);
        records.adopted = crate::adopted_records::load(&records, &config.key).await?.into();
        let agent = Arc::new(Agent {
            signed_from: Default::default(),
            records,
            certificates: CertificateCache::new(Digest(rand::random())),
            metrics: AgentMetrics::new(),
            seals: Seals::new(&key, index, &replicas, &dialer),
            host_config,
            key,
        });
        let mut contact = replicas[index].clone();
        config.announce.iter().for_each(|it| contact.address = it.as_str().into());
        Ok(Self { config, network, agent, contact, addresses, timings })
    }

    /// Fails with [`AgentError::KeysRevised`] if this process has learned of other keys for its ledger's
    /// replicas. It keeps them for the next start.
    pub fn check_keys(&self) -> Result<(), AgentError> {
        let (ledger, file) = (self.config.ledger, ring_file(self.config));
        if self.network.latest().replica_contacts(ledger) == self.network.replica_contacts(ledger) {
            return Ok(());
        }
        self.network.save_ring(&file).map_err(AgentError::file(&file))?;
        Err(AgentError::KeysRevised)
    }

    /// Watches `ledger` until [`check_keys`](Self::check_keys) fails.
    pub async fn watch_keys(
        &self,
        ledger: &AgentLedger,
        threads: &Threads,
    ) -> Result<Infallible, AgentError> {
        loop {
            let revised =
                await_new_keys(ledger.clone(), self.network.clone(), self.config.key.clone());
            tidewater_net::run_on(threads.nodes.runtime(), revised).await?;
            self.check_keys()?;
        }
    }

    /// What a store whose last step is `step` has just said of itself.
    pub fn store(&self, status: &StoreStatus, step: u64) -> Store {
        let own = self.agent.host_config.genesis.ledger(self.config.ledger);
        // The result is compared with the time of a header that another machine has made.
        let latest_ms = (wall_clock().as_millis() as u64)
            .saturating_add(own.map_or(0, |it| it.max_clock_skew_ms));
        let is_failover = self.config.needs_standby() && status.promoted_uptime_ms > 0;
        let standby_since_ms =
            is_failover.then(|| latest_ms.saturating_sub(status.promoted_uptime_ms));
        Store { step, run: Run::of(&status.run), standby_since_ms }
    }

    pub fn open_request(&self, lease: u64) -> OpenRequest {
        let ledger = &self.agent.host_config.genesis.register.ledgers()[self.config.ledger.index()];
        OpenRequest { version: api::VERSION, lease, ledger: ledger.name.clone() }
    }

    /// [`Config::takeover_ms`], or its default.
    pub fn takeover(&self) -> Duration {
        Duration::from_millis(self.config.takeover_ms.unwrap_or(3000))
    }

    /// The dialer for the active agent, which has the address that this one would have.
    pub fn own_dialer(&self) -> Dialer {
        self.addresses.dialer().with_locator(Arc::new(self.contact.clone()))
    }

    /// [`Config::keep_bytes`], or its default. That writes a file, so the store must have been accepted.
    pub fn keep_bytes(&self) -> Result<u64, AgentError> {
        let file = last_signed_file(self.config).with_extension("keep-bytes");
        let share =
            || tidewater_net::default_keep_bytes(&self.network, &self.contact.address, &file);
        let keep_bytes = self
            .config
            .keep_bytes
            .map_or_else(share, Ok)
            .map_err(AgentError::file(file.parent().unwrap_or(&file)))?;
        tracing::info!(keep_bytes, "keeping the newest blocks and messages beyond the retention");
        Ok(keep_bytes)
    }

    /// Serves the metrics, if they have an address, until the result is dropped.
    pub fn serve_metrics(&self) -> std::io::Result<RuntimeThread> {
        let thread = RuntimeThread::start("metrics")?;
        if let Some(address) = self.config.metrics {
            let _there = thread.runtime().enter();
            tokio::spawn(self.agent.metrics.registry.clone().serve(listen(address)?));
        }
        Ok(thread)
    }

    /// Starts the session's background tasks, and returns the future that serves its callers. The
    /// common services are added to `routes`.
    pub fn serve(
        &self,
        listener: tokio::net::TcpListener,
        ledger: &AgentLedger,
        gate: &Arc<RestoreGate>,
        routes: Routes,
        threads: &Threads,
    ) -> impl Future<Output = std::io::Result<Infallible>> + use<> {
        let (nodes, clients) = (threads.nodes.runtime().clone(), threads.clients.runtime().clone());
        let watchdog = Watchdog(self.agent.metrics.registry.clone());
        nodes.spawn(watchdog.clone().run(tokio::runtime::Handle::current()));
        let _there = threads.nodes.runtime().enter();
        tokio::spawn(submit_handover_proofs(ledger.clone()));
        tokio::spawn(submit_conflicts(ledger.clone()));
        tokio::spawn(submit_close_pages(ledger.clone()));
        let beside = self.config.last_signed.as_ref().unwrap_or(&self.config.key);
        let proof_file = beside.with_extension("shown-proofs");
        let sockets = Sockets::new(self.addresses.dialer(), self.network.clone(), proof_file);
        let (sockets, retention) = (
            Arc::new(sockets),
            Duration::from_secs(self.config.retention_s.unwrap_or(DEFAULT_RETENTION_S)),
        );
        let (known, endpoint) = ((ledger.clone(), sockets.clone()), self.config.announce.clone());
        let known = move || known_nodes(&known.0, &known.1);
        tokio::spawn(self.addresses.clone().announce(self.agent.key.clone(), endpoint, known));
        clients.spawn(audit_checkpoints(
            ledger.clone(),
            sockets.clone(),
            beside.with_extension("unchecked"),
            retention,
        ));
        tokio::spawn(poll_validators(ledger.clone(), gate.clone(), sockets));
        let frontend = Frontend::new(ledger.clone(), self.network.read_policy().into());
        let relay = RelayService::start(frontend.clone(), Arc::default());
        let routes = routes
            .add_service(RelayServer::new(relay).max_decoding_message_size(MAX_MESSAGE))
            .add_service(ArchiveService::start(frontend.clone()))
            .add_service(AccountsServer::new(AccountsService(frontend.clone())))
            .add_service(HistoryServer::new(HistoryService(frontend)))
            .add_service(InterceptedService::new(
                DiagnosticsServer::from_arc(gate.clone()),
                watchdog,
            ));

        let (network, ledger, key) = (self.network.clone(), ledger.clone(), self.agent.key.clone());
        let listing = move |identity: &_| {
            // A validator that has left must still sign its handover, and see it final.
            let in_state = ledger.with_host(|host| {
                let genesis = host.relay_state().genesis();
                let has_joined =
                    host.relay_state().lists_validator(identity, host.header().time_ms)
                        || genesis.is_replica(identity);
                has_joined
                    .then_some(Listing::Node)
                    .or_else(|| Listing::if_retired(genesis, identity))
            });
            network.listing(identity).or(in_state)
        };
        let listed = listing.clone();
        let routes =
            routes.add_service(self.addresses.service(move |it| listed(it) == Some(Listing::Node)));
        let access = Access { listing, public: self.config.public, limits: Limits::default() };
        let runtimes = Runtimes { clients, nodes, ..Runtimes::current() };
        async move { serve_on(listener, &key, routes, access, runtimes).await }
    }
}
