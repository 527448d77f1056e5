//! The ledgers of one host, as `backup` and `restore` select them, and their running replicas.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tidewater_aggregator::stored_admission;
use tidewater_cli::block_on;
use tidewater_deploy::{Host, Kind};
use tidewater_ledger_node::Config;
use tidewater_ledger_node::copies::{CopyError, LedgerCopies, RunningReplica};
use tidewater_ledger_rpc::pb::{
    ConditionReply, ConditionRequest, diagnostics_client::DiagnosticsClient,
};
use tidewater_net::{Network, NodeName, keyfile};
use tidewater_protocol::{Genesis, Height, LedgerId};

use crate::names;
use crate::network_dir::NetworkDirArg;

/// How long a replica may take to describe its store.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct HostLedgersArg {
    /// Only this ledger, by its name or number. It may be repeated
    #[arg(long, value_name = "LEDGER")]
    ledger: Vec<String>,

    /// The host's name, if the directory holds several hosts
    #[arg(long, value_name = "NAME")]
    host: Option<String>,

    #[command(flatten)]
    pub dir_arg: NetworkDirArg,
}

/// What a host has of one ledger.
pub enum HostLedger {
    /// The indexes and configurations of a reference ledger's replicas.
    Replicas(Vec<(u16, Config)>),
    /// The agent of a PostgreSQL database.
    Database,
    /// The agent of a third party's connector.
    Connector,
    /// The sealers of an EVM chain.
    Sealers,
}

impl HostLedgersArg {
    /// Opens the chosen ledgers. The given `stores` may name one that joined, and whose data is gone.
    pub fn open(&self, stores: &[PathBuf]) -> Result<(Host, BTreeMap<LedgerId, HostLedger>)> {
        let dir = self.dir_arg.open()?;
        let host = self.host.as_ref().map_or_else(|| dir.own_host(), |name| dir.host(name))?;
        let mut ledgers = BTreeMap::new();
        for name in host.nodes() {
            let NodeName::Replica(id, index) = name else { continue };
            let ledger = ledgers.entry(id).or_insert_with(|| match host.kind(name) {
                Kind::Reference => HostLedger::Replicas(Vec::new()),
                Kind::Postgres => HostLedger::Database,
                Kind::Connector => HostLedger::Connector,
                Kind::Evm => HostLedger::Sealers,
            });
            if let HostLedger::Replicas(replicas) = ledger {
                let config = Config::load(&host.config(name))?;
                // The network file does not name a ledger that joined later, but its admission does.
                if dir.network().has_joined(id) {
                    let given = stores.iter().map(|it| it.with_file_name("admission"));
                    let mut files = [config.admission_file()].into_iter().chain(given);
                    files.find_map(|file| stored_admission(dir.network(), id, &file));
                }
                replicas.push((index, config));
            }
        }
        names::set_register(dir.network().latest().register());
        // Each machine of a ledger that has joined has the others' configurations, without their keys.
        for ledger in ledgers.values_mut() {
            if let HostLedger::Replicas(replicas) = ledger
                && replicas.iter().any(is_local)
            {
                replicas.retain(is_local);
            }
        }
        ensure!(
            !ledgers.is_empty(),
            "no ledger runs on this host. Validators and relayers need no backup: they start again \
             with empty data folders"
        );
        let mut chosen = Vec::new();
        for text in &self.ledger {
            // A candidate is in no register.
            let id =
                text.parse().map(LedgerId).or_else(|_| names::register().parse_ledger(text))?;
            ensure!(ledgers.contains_key(&id), "ledger {text} does not run on this host");
            chosen.push(id);
        }
        ledgers.retain(|id, _| chosen.is_empty() || chosen.contains(id));
        Ok((host, ledgers))
    }

    /// Formats a command line for this host that the user can paste.
    pub fn suggest(&self, command: &str) -> String {
        let host = self.host.as_ref().map(|name| format!(" --host {name}")).unwrap_or_default();
        self.dir_arg.suggest(&format!("{command}{host}"))
    }
}

/// Whether a replica has its key or its data on this machine.
pub fn is_local((_, config): &(u16, Config)) -> bool {
    config.has_run() || config.key.exists()
}

/// Whether these are the replicas of a candidate: none has run, and none of the `stores` is its own or admits it.
pub fn is_candidate(replicas: &[(u16, Config)], stores: &[PathBuf]) -> bool {
    !replicas.iter().any(|(_, it)| it.has_run() || it.has_copy_among(stores))
        && match LedgerCopies::new(replicas.to_vec(), stores) {
            Ok(copies) => has_lost_its_number(replicas, copies.network().genesis()),
            Err(error) => matches!(error, CopyError::NoAdmission),
        }
}

/// Fails if a ledger that passes for a candidate is one of the `ledger_count` that a block of the `other`
/// ledger lists. Keys that are read-only, or were put back, do not show that their replica has run.
pub fn check_not_admitted(
    candidate: LedgerId,
    replicas: &[(u16, Config)],
    other: &LedgerCopies,
    ledger_count: usize,
) -> Result<()> {
    ensure!(
        candidate.index() >= ledger_count
            || other.genesis_with(candidate).is_some_and(|it| has_lost_its_number(replicas, &it)),
        "it has joined the network, but none of its data was found"
    );
    Ok(())
}

/// Whether a ledger with other keys has joined under the number of these replicas' ledger.
fn has_lost_its_number(replicas: &[(u16, Config)], genesis: &Genesis) -> bool {
    let is_stranger = |(_, config): &(u16, Config)| {
        let id = Some(config.ledger).filter(|it| it.index() >= genesis.founding_ledgers())?;
        let (first, current) = (&genesis.ledger(id).ok()?.first_keys, genesis.keys(id).ok()?);
        let is_listed = |key| first.replicas.contains(&key) || current.replicas.contains(&key);
        let keys = keyfile::read_node_keys(&config.key).ok()?;
        Some(!keys.iter().map(|it| it.verifying_key()).any(is_listed))
    };
    !replicas.is_empty() && replicas.iter().all(|it| is_stranger(it) == Some(true))
}

/// What the running replicas of `config`'s ledger, on any host, say of their stores.
pub fn running_replicas(config: &Config, network: &Network) -> Result<Vec<RunningReplica>> {
    let running = conditions(config, network, |_| true)?.into_iter().map(|(index, it)| {
        RunningReplica { index, height: Height(it.height), is_current: it.has_current_store }
    });
    Ok(running.collect())
}

/// The condition of each replica of `config`'s ledger that is asked, and answers.
pub fn conditions(
    config: &Config,
    network: &Network,
    is_asked: impl Fn(u16) -> bool,
) -> Result<Vec<(u16, ConditionReply)>> {
    let contacts = (0..).zip(network.replica_contacts(config.ledger));
    let asked = contacts.filter(|(index, _)| is_asked(*index));
    let key = keyfile::read_node_keys(&config.key)?.remove(0);
    let dialer = config.address_book(network, &key)?.dialer();
    // A running replica must be noticed, even if this host has not learned its present key.
    tidewater_aggregator::follow_keys(network, &dialer);
    let dialer = dialer.following(network);
    let ask = async |(index, contact)| {
        let mut client = DiagnosticsClient::new(dialer.channel(&contact));
        let reply = tokio::time::timeout(ANSWER_TIMEOUT, client.condition(ConditionRequest {}));
        Some((index, reply.await.ok()?.ok()?.into_inner()))
    };
    block_on(async { Ok(join_all(asked.map(ask)).await.into_iter().flatten().collect()) })
}
