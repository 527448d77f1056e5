//! One host's directory: everything that its nodes need, and no other machine's secrets.
//!
//! ```text
//! network.toml  accounts-2.keys    public: the network file, and the accounts of the ledgers it hosts
//! network.id    the id that the network file must have
//! ledger-2-1.toml  validator-7.toml    one for each node that runs here
//! keys/  data/  logs/  run/
//! ```

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Deserialize;
use tidewater_evm::ChainFile;
use tidewater_net::ValidatorEntry;
use tidewater_net::{NodeName, Proxy, Shard, durable_file};
use tidewater_protocol::LedgerId;

use crate::error::{At, Error, Result};
use crate::layout::{HOST_NAME_FILE, NETWORK_FILE, data_folder, file_stem, role, timings_file};
use crate::node_config::{self, ReplicaSettings};
use crate::node_keys::PublicKeys;
use crate::supervisor::Launch;
use crate::topology::{Kind, LedgerPlan, Placement};
use crate::{files, ports};

/// How long the processes of a killed supervisor may take to release their ports.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// One host's directory.
#[derive(Clone, Debug)]
pub struct Host {
    folder: PathBuf,
}

/// An exclusive lock on running a host's nodes. Dropping it releases the lock.
pub struct HostLock {
    _lock: File,
}

/// The keys of a configuration that tell a replica from a sealer and the two kinds of agent.
#[derive(Deserialize)]
struct Storage {
    data: Option<PathBuf>,
    connector: Option<PathBuf>,
    evm: Option<toml::Table>,
}

#[derive(Deserialize)]
struct Addresses {
    listen: Option<SocketAddr>,
    metrics: Option<SocketAddr>,
}

impl Host {
    pub(crate) fn at(folder: PathBuf) -> Self {
        Self { folder }
    }

    /// The directory's path.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The host's name in its topology.
    pub fn name(&self) -> Option<String> {
        Some(fs::read_to_string(self.folder.join(HOST_NAME_FILE)).ok()?.trim().into())
    }

    /// The nodes that have a configuration here, in order.
    pub fn nodes(&self) -> Vec<NodeName> {
        let named = |entry: fs::DirEntry| {
            entry.file_name().to_str()?.strip_suffix(".toml")?.replace('-', "/").parse().ok()
        };
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let mut nodes: Vec<_> = entries.filter_map(named).collect();
        nodes.sort();
        nodes
    }

    /// Takes a node off this host for good, by renaming its configuration. Its keys and data stay.
    pub fn retire(&self, name: NodeName) -> Result<()> {
        let file = self.config(name);
        durable_file::rename(&file, &file.with_added_extension("ended")).at(&file)
    }

    /// Whether any node of `ledger` has a configuration or data here.
    pub fn holds_ledger(&self, ledger: LedgerId) -> bool {
        let names = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
        let stored = names(self.folder.join("data"))
            .filter_map(|it| it.file_name().to_str()?.replace('-', "/").parse().ok());
        self.nodes().into_iter().chain(stored).any(
            |name| matches!(name, NodeName::Replica(id, _) | NodeName::Database(id) | NodeName::Chain(id) if id == ledger),
        )
    }

    /// The path of this host's copy of the network file.
    pub fn network_path(&self) -> PathBuf {
        self.folder.join(NETWORK_FILE)
    }

    /// The path of a node's configuration file.
    pub fn config(&self, name: NodeName) -> PathBuf {
        self.folder.join(file_stem(name) + ".toml")
    }

    /// The path of a node's data directory.
    pub fn data(&self, name: NodeName) -> PathBuf {
        self.folder.join(data_folder(name))
    }

    /// The path of a node's log, when a supervisor runs it.
    pub fn log(&self, name: NodeName) -> PathBuf {
        self.folder.join(format!("logs/{}.log", file_stem(name)))
    }

    /// The path of a replica's record of when each block was final and stored. It exists only if
    /// the topology sets `timings`.
    pub fn timings(&self, name: NodeName) -> PathBuf {
        self.folder.join(timings_file(name))
    }

    /// A node's listening address, if it has one.
    pub fn listen(&self, name: NodeName) -> Option<SocketAddr> {
        files::read_toml::<Addresses>(&self.config(name)).ok()?.listen
    }

    /// A node's metrics address, if it has one.
    pub fn metrics(&self, name: NodeName) -> Option<SocketAddr> {
        files::read_toml::<Addresses>(&self.config(name)).ok()?.metrics
    }

    /// The kind of ledger that a replica or an agent runs, according to its configuration.
    pub fn kind(&self, name: NodeName) -> Kind {
        match files::read_toml(&self.config(name)) {
            Ok(Storage { evm: Some(_), .. }) => Kind::Evm,
            Ok(Storage { connector: Some(_), .. }) => Kind::Connector,
            Ok(Storage { data: None, .. }) => Kind::Postgres,
            _ => Kind::Reference,
        }
    }

    /// The socket on which an agent expects a third party's connector.
    pub fn socket(&self, name: NodeName) -> Option<PathBuf> {
        Some(self.folder.join(files::read_toml::<Storage>(&self.config(name)).ok()?.connector?))
    }

    /// A node's role: replica, agent, sealer, validator, relayer, database or chain.
    pub fn role(&self, name: NodeName) -> &'static str {
        match matches!(name, NodeName::Replica(..)).then(|| self.kind(name)) {
            Some(Kind::Postgres | Kind::Connector) => "agent",
            Some(Kind::Evm) => "sealer",
            Some(Kind::Reference) | None => role(name),
        }
    }

    /// The command line that runs a node with `binary`.
    pub fn launch(&self, name: NodeName, binary: &Path) -> Launch {
        let mut args = vec![self.role(name).into(), "--config".into(), self.config(name).into()];
        if let (NodeName::Replica(ledger, _), Kind::Postgres) = (name, self.kind(name)) {
            args.insert(0, "postgres".into());
            args.extend(["--url-file".into(), self.url_file(ledger).into()]);
        }
        if matches!(self.role(name), "sealer" | "chain") {
            args.insert(0, "evm".into());
        }
        let chain_rpc = matches!(name, NodeName::Chain(_)).then(|| self.listen(name)).flatten();
        Launch { program: binary.into(), args, log: self.log(name), chain_rpc }
    }

    /// Writes a node's configuration. `plan` is that of its ledger, if it has one.
    pub(crate) fn configure(
        &self,
        name: NodeName,
        plan: &LedgerPlan,
        placement: &Placement,
        settings: ReplicaSettings,
    ) -> Result<()> {
        let text = match name {
            NodeName::Replica(id, _) if plan.kind == Kind::Evm => {
                let chain_file = ChainFile::path(&self.folder, id);
                plan.chain.iter().try_for_each(|chain| chain.save(&chain_file))?;
                node_config::sealer_text(name, id, placement, settings)
            }
            NodeName::Replica(id, _) if plan.kind != Kind::Reference => {
                plan.database
                    .iter()
                    .try_for_each(|url| files::write_secret(&self.url_file(id), url))?;
                // An absolute path is the operator's own choice, perhaps on another machine.
                let relative = plan.socket.as_deref().filter(|it| it.is_relative());
                if let Some(folder) = relative.and_then(Path::parent) {
                    files::private_folder(&self.folder.join(folder))?;
                }
                node_config::agent_text(id, plan, placement, settings)
            }
            NodeName::Replica(..) => node_config::replica_text(name, plan, placement, settings),
            _ => node_config::text(name, placement, settings),
        };
        files::write(&self.config(name), text)
    }

    /// Writes `single_copy = true` in a node's configuration, unless it has that key.
    pub fn declare_single_copy(&self, name: NodeName) -> Result<()> {
        let config = self.config(name);
        let text = fs::read_to_string(&config).at(&config)?;
        match text.parse::<toml::Table>().at(&config)?.contains_key("single_copy") {
            true => Ok(()),
            // At the end of the file it could fall into a table.
            false => files::write(&config, format!("{}\n{text}", node_config::SINGLE_COPY)),
        }
    }

    /// Adds its share of the destinations to a relayer's new configuration.
    pub(crate) fn set_shard(&self, relayer: NodeName, shard: Shard) -> Result<()> {
        let config = self.config(relayer);
        let text = fs::read_to_string(&config).at(&config)?;
        files::write(&config, format!("{text}shard = {shard}\n"))
    }

    /// Configures a node to reach `others` through a proxy, from its next start.
    pub fn route(&self, name: NodeName, proxy: SocketAddr, others: &[NodeName]) -> Result<()> {
        let path = self.config(name);
        let proxy = Proxy { address: proxy.to_string(), only: others.to_vec() };
        let mut config: toml::Table = files::read_toml(&path)?;
        config.insert("proxy".into(), toml::Value::try_from(proxy).at(&path)?);
        files::write(&path, config.to_string())
    }

    /// Creates the keys and configuration of a validator that is not in genesis, on a free local
    /// port.
    pub fn add_validator(&self, number: u16) -> Result<ValidatorEntry> {
        self.add_validator_with(number, None, |_| Ok(()))
    }

    /// Creates the keys and configuration of a validator that is not in genesis.
    pub fn add_validator_at(&self, number: u16, placement: &Placement) -> Result<ValidatorEntry> {
        self.add_validator_with(number, Some(placement.clone()), |_| Ok(()))
    }

    /// Does the same, by default on a free loopback port, and calls `publish` before it writes the
    /// configuration. Until then, it can be repeated after a failure.
    pub fn add_validator_with<E: From<Error>>(
        &self,
        number: u16,
        placement: Option<Placement>,
        publish: impl FnOnce(&ValidatorEntry) -> std::result::Result<(), E>,
    ) -> std::result::Result<ValidatorEntry, E> {
        let free = || Placement::free(Ipv4Addr::LOCALHOST.into(), 1).map(|mut it| it.remove(0));
        let (name, placement) = (NodeName::Validator(number), placement.map_or_else(free, Ok)?);
        let keys = PublicKeys::make_or_reuse(&self.folder, [name], |it| self.is_unused(it))?;
        let member = keys.member(name, &placement.address)?;
        publish(&member)?;
        files::write(
            &self.config(name),
            node_config::text(name, &placement, ReplicaSettings::default()),
        )?;
        Ok(member)
    }

    /// Whether a node has neither a configuration nor data here.
    pub(crate) fn is_unused(&self, name: NodeName) -> bool {
        !self.config(name).exists() && !self.data(name).exists()
    }

    /// Whether a process holds this host's lock.
    pub fn is_running(&self) -> bool {
        File::open(&self.folder).is_ok_and(|folder| folder.try_lock_shared().is_err())
    }

    /// Locks this host, and waits until its nodes' ports are free.
    pub fn lock(&self) -> Result<HostLock> {
        let lock = File::open(&self.folder).at(&self.folder)?;
        // `is_running` also holds the lock for an instant, so try a second time.
        if lock.try_lock().is_err() {
            std::thread::sleep(PORT_RELEASE_TIMEOUT / 10);
            lock.try_lock().map_err(|_| Error::Running(self.folder.clone()))?;
        }
        let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
        for name in self.nodes() {
            let config = self.config(name);
            let Addresses { listen, metrics } = files::read_toml(&config)?;
            for address in listen.into_iter().chain(metrics) {
                while let Err(cause) = ports::reclaim(address) {
                    if Instant::now() > deadline {
                        return Err(Error::Port { name, address, config, cause });
                    }
                    std::thread::sleep(PORT_RELEASE_TIMEOUT / 100);
                }
            }
        }
        Ok(HostLock { _lock: lock })
    }
}
