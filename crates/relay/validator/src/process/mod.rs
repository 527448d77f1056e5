//! The validator's process: it reads the sources, votes, serves its votes, and erases its key when
//! it retires.
//!
//! It needs one runtime thread, and one more for the write-ahead log's syncs. It watches a ledger
//! as soon as its own chain of committees has admitted it. The process stops at the first failed
//! write, before any vote that depended on it leaves.

mod broadcast;
mod config;
mod consistency_prefetch;
mod key_erasure;
mod latest_headers;
mod memory;
mod permits;
mod rotation_task;
mod service;
mod vote_timestamps;
mod voter;

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

pub use config::Config;
use futures::future::join;
use latest_headers::LatestHeaders;
use memory::LogCoverage;
use parking_lot::Mutex;
use permits::Permits;
use rotation_task::{RotationHandle, RotationService, RotationTask};
use service::Service;
use tidewater_connector::{
    AddressBook, Source,
    pb::{rotation_server::RotationServer, validator_server::ValidatorServer},
};
use tidewater_net::{
    Access, Allowance, Contact, CpuShare, Dialer, Limits, Listing, Metrics, Network, NetworkError,
    Runtimes,
    durable_file::seal,
    keyfile::{self, KeyError},
    listen, serve_on,
    tonic::service::Routes,
};
use tidewater_protocol::{Epoch, Genesis, Height, LedgerId, MAX_LEDGERS, VerifyingKey};
use tokio::{runtime::Handle, task::JoinSet};
use voter::Voter;

use crate::{Signer, VoteLog, VoteLogError, VoteLogFile, VotingOutcome};

/// The longest request in bytes, which fits the ids of all ledgers.
const LARGEST_REQUEST: usize = 2 * MAX_LEDGERS;
/// The CPU quota for reading and verifying one source's answers. An honest source needs a tenth of
/// it.
const CORES_PER_SOURCE: f64 = 0.15;
/// How often a ledger that is gone is asked whether it still runs.
const GONE_POLL: Duration = Duration::from_secs(10);
/// The CPU limit for the connections to the other validators, which agree on changes of committee.
const CORES_FOR_PEERS: f64 = 0.5;

/// Why a validator cannot start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The network file is unusable.
    #[error(transparent)]
    Network(#[from] NetworkError),
    /// A key is unusable.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// A file cannot be read or written.
    #[error("cannot use {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    /// The write-ahead log is of another version or network.
    #[error(
        "cannot use the write-ahead log {}: {}. It is unchanged. Run the program and the network file that wrote it",
        .0.display(), .1
    )]
    VoteLog(PathBuf, VoteLogError),
    /// An address cannot be served.
    #[error(transparent)]
    Listen(io::Error),
}

impl Error {
    fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        |error| Self::File(path.into(), error)
    }

    fn vote_log(path: &Path) -> impl FnOnce(VoteLogError) -> Self {
        |error| match error {
            VoteLogError::Io(error) => Self::File(path.into(), error),
            error => Self::VoteLog(path.into(), error),
        }
    }
}

/// The state that a validator's tasks share.
struct Node {
    genesis: Arc<Genesis>,
    network: Network,
    /// The sources, by ledger id.
    sources: Mutex<Vec<WatchedSource>>,
    voter: Voter,
    rotation: RotationHandle,
    latest: LatestHeaders,
    coverage: LogCoverage,
    /// The runtime of the sources' connections. A connection lives where it was last dialled, so a
    /// source must never be called from the public's thread.
    runtime: Handle,
}

/// The connections to one source, and its limits.
#[derive(Clone)]
struct WatchedSource {
    source: Arc<dyn Source>,
    /// The permits for the look-ups of `Sign`.
    signing: Arc<Permits>,
    cpu: CpuShare,
}

/// Runs a validator until something fails. Dropping the future stops it. It calls `connect` once for
/// each ledger, including those that join later, with the validator's dialer.
pub async fn run(
    config: Config,
    connect: impl Fn(&Network, LedgerId, &Dialer) -> Arc<dyn Source>,
) -> Result<(), Error> {
    let network = Network::load(&config.network)?;
    let genesis = network.genesis().clone();
    let identity = keyfile::read_signing_key(&config.identity_key)?;
    let data = &config.data;
    tidewater_net::durable_file::create_folder(data).map_err(Error::file(data))?;

    let log_path = config.log_path();
    // Nothing is written, in this folder or beside the key, until the folder is known to be usable.
    VoteLog::check_file(&log_path, &genesis).map_err(Error::vote_log(&log_path))?;
    let (latest_path, book) = (data.join("latest"), data.join("addresses"));
    let saved = LatestHeaders::read(&latest_path).map_err(Error::file(&latest_path))?;
    let addresses = AddressBook::of_node(&network, config.dialer()?, book.clone());
    let addresses = addresses.map_err(Error::file(&book))?;

    let mut coverage =
        LogCoverage::before_opening(&log_path, &config.vote_key).map_err(Error::file(data))?;
    let mut log = VoteLog::open_file(&log_path, &genesis).map_err(Error::vote_log(&log_path))?;
    let mut signer = match key_erasure::has_happened(&config)
        .map_err(Error::file(&config.vote_key))?
    {
        true => None,
        false => {
            Some(Signer::new(&genesis, keyfile::read_vote_key(&config.vote_key)?, log.histories()))
        }
    };
    let newest = (0..=u16::MAX).map(LedgerId).filter_map(|source| {
        signer.as_ref()?.newest(source).map(|it| (source, (it.era, it.height)))
    });
    let marker = config.identity_key.with_extension("votes-folder");
    let is_copy = log.is_copy(data, &marker).map_err(Error::file(data))?;
    if seal::is_read_only(&marker) {
        tracing::warn!(
            "the key's folder is read-only, so this validator cannot tell its log from an old copy, \
             and treats it as one. Make that folder writable"
        );
    } else if is_copy {
        tracing::warn!(
            "the write-ahead log is a copy: this validator may have signed more than it shows"
        );
    }
    coverage.after_opening(&log_path, is_copy, newest).map_err(Error::file(data))?;
    log.note_as_newest(data, &marker).map_err(Error::file(&marker))?;
    let log = Arc::new(Mutex::new(log));
    VoteLog::renew_seal(&log, data).map_err(Error::file(&log_path))?;
    let sealing = keep_sealed(log.clone(), data);
    let open_rotation = |signer| RotationTask::open(&network, &config.vote_key, signer);
    let rotation_task = signer.as_mut().map(open_rotation).transpose()?;
    signer.iter().for_each(|signer| signer.chain().publish_to(&network));
    let latest = LatestHeaders::new(latest_path.clone(), &saved, network.latest().genesis());
    let (rotation, offers) = RotationHandle::new();
    let node = Arc::new(Node {
        voter: Voter::new(
            signer,
            Duration::from_millis(network.file().parameters.checkpoint_ms.get()),
        ),
        rotation,
        latest,
        coverage,
        runtime: Handle::current(),
        genesis,
        network: network.clone(),
        sources: Mutex::default(),
    });
    let listener = listen(config.listen).map_err(Error::Listen)?;
    let metrics_listener = config.metrics.map(listen).transpose().map_err(Error::Listen)?;
    tidewater_aggregator::follow_keys(&network, &addresses.dialer());
    let (dialer, metrics) = (addresses.dialer().with_cores(CORES_FOR_PEERS), Metrics::new());
    metrics
        .gauge(
            "validator_damaged_logs",
            "Damaged write-ahead logs that are kept in the data folder",
        )
        .set(VoteLogFile::count_damaged(&log_path) as i64);
    metrics
        .gauge("validator_rotation_record_lost", "Whether it can vote on no change of committee")
        .set(rotation_task.as_ref().is_some_and(RotationTask::has_lost_its_record).into());
    tracing::info!(listen = %config.listen, "the validator is up");

    let service = ValidatorServer::new(Service(node.clone()));
    let rotation = RotationServer::new(RotationService(node.clone())).max_decoding_message_size(
        tidewater_aggregator::rotation_client::largest_message(&node.genesis),
    );
    let routes =
        Routes::new(service.max_decoding_message_size(LARGEST_REQUEST)).add_service(rotation);
    let member = node.clone();
    let listing = move |it: &_| {
        member.is_member(it).then_some(Listing::Node).or(network.latest().listing(it))
    };
    let listed = listing.clone();
    let routes = routes.add_service(addresses.service(move |it| listed(it) == Some(Listing::Node)));
    let access = Access { listing, public: config.public, limits: limits() };
    let serving = serve_on(listener, &identity, routes, access, Runtimes::current());
    let publisher = node.clone();
    let mut publishing = JoinSet::from_iter([async move { publisher.voter.publish(log).await }]);
    let failure = async {
        tokio::try_join!(
            async {
                let ended = publishing.join_next().await;
                ended.map_or(Ok(()), |joined| joined?).map_err(Error::file(&log_path))
            },
            async {
                let (key, endpoint) = (identity.clone(), config.announce.clone());
                addresses.clone().announce(key, endpoint, || node.known_nodes()).await;
                Ok(())
            },
            async { sealing.await.map_err(Error::file(&log_path)) },
            async { node.latest.keep_saving().await.map_err(Error::file(&latest_path)) },
            async {
                let Some(task) = rotation_task else { return Ok(()) };
                task.run(&node, &dialer, offers).await
            },
            async {
                rotation_task::search_for_ledgers(&node, &dialer).await;
                Ok(())
            },
            async {
                key_erasure::await_and_erase(&node, &config)
                    .await
                    .map_err(Error::file(&config.vote_key))
            },
            async {
                let Some(listener) = metrics_listener else { return Ok(()) };
                metrics.clone().serve(listener).await.map_err(Error::Listen)
            },
        )
    };
    let connect = |network: &_, ledger| connect(network, ledger, &addresses.dialer());
    let working = node.clone().watch_sources(connect, &metrics);
    tokio::select! {
        // The sources come first, so that they are connected before the first request is served.
        biased;
        () = working => Ok(()),
        failure = failure => failure.map(drop),
        Err(error) = serving => Err(Error::Listen(error)),
    }
}

impl Node {
    /// Watches each source in its own task, so that one source's wake-ups do not poll the others'
    /// streams.
    async fn watch_sources(
        self: Arc<Self>,
        connect: impl Fn(&Network, LedgerId) -> Arc<dyn Source>,
        metrics: &Metrics,
    ) {
        let signed = metrics.labelled::<tidewater_net::Gauge>(
            "validator_height",
            "The newest checkpoint that the validator has dealt with",
        );
        let abstentions = metrics.labelled::<tidewater_net::Gauge>(
            "validator_abstaining",
            "Whether it cannot sign for a source that has forked, has pruned the proofs or has a committee that is not on its chain",
        );
        // A ledger that has joined may never start, so readiness does not wait for it.
        let behind = Arc::new(Mutex::new(BTreeSet::from_iter(self.genesis.ledger_ids())));
        let watch = |network: &Network, ledger: LedgerId| {
            let (source, cpu) = (connect(network, ledger), CpuShare::of_cores(CORES_PER_SOURCE));
            let signing = Permits::new(1);
            let watched = WatchedSource { source: source.clone(), signing, cpu: cpu.clone() };
            let mut sources = self.sources.lock();
            match sources.get_mut(ledger.index()) {
                Some(replaced) => *replaced = watched,
                None => sources.push(watched),
            }
            let labels = vec![("source", ledger.to_string())];
            let gauge = signed.get_or_create(&labels).clone();
            let abstaining = abstentions.get_or_create(&labels).clone();
            let (node, behind, metrics) = (self.clone(), behind.clone(), metrics.clone());
            let stop_awaiting = move || {
                let mut behind = behind.lock();
                behind.remove(&ledger);
                metrics.set_ready(behind.is_empty());
            };
            cpu.run(async move {
                let report = |height: Height, outcome| {
                    report_abstention(ledger, height, outcome, &abstaining);
                    gauge.set(height.0 as i64);
                    stop_awaiting();
                };
                loop {
                    let catching_up = node.coverage.catch_up(&*source, &node.latest);
                    tokio::select! {
                        _ = join(node.voter.watch(&*source, &node.latest, report), catching_up) => return,
                        () = node.await_dormancy(&*source, true) => stop_awaiting(),
                    }
                    abstaining.set(0);
                    node.await_dormancy(&*source, false).await;
                }
            })
        };
        let (mut network, mut watches) = (self.network.latest(), JoinSet::new());
        loop {
            for ledger in network.ledgers().skip(watches.len()) {
                watches.spawn(watch(&network, ledger));
            }
            let grown = tokio::select! {
                grown = network.await_growth() => grown,
                _ = watches.join_next() => panic!("a source's task has failed"),
            };
            // A new trust anchor may have replaced a ledger's keys and addresses.
            if !grown.register().ledgers().starts_with(network.register().ledgers()) {
                watches.shutdown().await;
            }
            network = grown;
        }
    }

    /// Waits until `source` is gone and silent, or else until it is not. While it answers, a peer that was
    /// restored from a backup may need its messages certified again (protocol.md, rule 8.1).
    async fn await_dormancy(&self, source: &dyn Source, is_dormant: bool) {
        loop {
            if is_dormant {
                self.network.await_gone(source.ledger()).await;
            }
            if is_dormant
                == (self.network.is_gone(source.ledger()) && source.newest().await.is_err())
            {
                return;
            }
            tokio::time::sleep(GONE_POLL).await;
        }
    }

    /// The members of the newest committee, and every ledger's replicas.
    fn known_nodes(&self) -> Vec<Contact> {
        let members = self.voter.with_signer(|signer| {
            let (committee, addresses) = signer.chain().newest();
            Some(Contact::of_committee(committee, addresses))
        });
        let network = self.network.latest();
        let replicas = network.ledgers().flat_map(|it| network.replica_contacts(it));
        members.into_iter().flatten().chain(replicas).collect()
    }

    fn is_member(&self, identity: &VerifyingKey) -> bool {
        let sits = self.voter.with_signer(|signer| {
            // The outgoing committee still serves the ledgers that have not handed over.
            let chain = signer.chain();
            let outgoing = chain.committee(Epoch(chain.epoch().0.saturating_sub(1)));
            let mut members =
                outgoing.into_iter().chain([chain.current()]).flat_map(|it| it.members());
            Some(members.any(|it| it.identity == *identity))
        });
        sits == Some(true)
    }
}

/// Logs only when an abstention begins or ends, so that no source can fill the log by repeating itself.
fn report_abstention(
    source: LedgerId,
    height: Height,
    outcome: VotingOutcome,
    abstaining: &tidewater_net::Gauge,
) {
    let reason = match outcome {
        VotingOutcome::Forked => "its checkpoint conflicts with one that was signed",
        VotingOutcome::ProofsPruned => "it has pruned the proofs from the last checkpoint signed",
        VotingOutcome::OffChain => "its committee is not on this validator's chain",
        VotingOutcome::Accepted if abstaining.set(0) == 1 => {
            return tracing::info!(%source, %height, "signing for this source again");
        }
        _ => return,
    };
    if abstaining.set(1) == 0 {
        tracing::error!(%source, %height, "abstaining on this source, since {reason}");
    }
}

/// Renews the log's seal until the disk fails.
async fn keep_sealed(log: Arc<Mutex<VoteLog<VoteLogFile>>>, folder: &Path) -> io::Result<()> {
    loop {
        tokio::time::sleep(seal::RENEWAL).await;
        let (log, folder) = (log.clone(), folder.to_owned());
        tokio::task::spawn_blocking(move || VoteLog::renew_seal(&log, &folder)).await??;
    }
}

fn limits() -> Limits {
    Limits {
        public: Allowance { connections: 256, bytes: 32 << 20 },
        listed: Allowance { connections: 64, bytes: 4 << 20 },
        streams: 32,
        ..Limits::default()
    }
}
