//! One machine's folder: all that its nodes need, and no other machine's secrets.
//!
//! ```text
//! network.toml  accounts-2.keys    public: the description, and the accounts of the ledgers it hosts
//! network.id    which network that must be
//! ledger-2-1.toml  validator-7.toml    one for each node that runs here
//! keys/  data/  logs/  run/
//! ```

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::Deserialize;
use tidewater_net::ValidatorEntry;
use tidewater_net::{NodeName, Proxy};

use crate::error::{At, Error, Result};
use crate::node_config::{self, ReplicaSettings};
use crate::node_keys::PublicKeys;
use crate::supervisor::Launch;
use crate::topology::Placement;
use crate::{files, ports};

/// How long the processes of a supervisor that was just killed may take to let go of their ports.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// A host's folder.
#[derive(Clone, Debug)]
pub struct Host {
    folder: PathBuf,
}

/// The right to run a host's nodes, held until it is dropped.
pub struct HostLock {
    _lock: File,
}

#[derive(Deserialize)]
struct Addresses {
    listen: Option<SocketAddr>,
    metrics: Option<SocketAddr>,
}

/// The command that runs a node.
pub fn role(name: NodeName) -> &'static str {
    match name {
        NodeName::Replica(..) => "replica",
        NodeName::Validator(_) => "validator",
        NodeName::Relayer(_) => "relayer",
    }
}

pub fn file_stem(name: NodeName) -> String {
    name.to_string().replace('/', "-")
}

pub fn data_folder(name: NodeName) -> String {
    format!("data/{}", file_stem(name))
}

pub fn timings_file(name: NodeName) -> String {
    format!("logs/{}.timings", file_stem(name))
}

impl Host {
    pub(crate) fn at(folder: PathBuf) -> Self {
        Self { folder }
    }

    /// The folder itself.
    pub fn folder(&self) -> &Path {
        &self.folder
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

    /// A node's configuration.
    pub fn config(&self, name: NodeName) -> PathBuf {
        self.folder.join(file_stem(name) + ".toml")
    }

    /// All that a node stores.
    pub fn data(&self, name: NodeName) -> PathBuf {
        self.folder.join(data_folder(name))
    }

    /// A node's log, when a supervisor runs it.
    pub fn log(&self, name: NodeName) -> PathBuf {
        self.folder.join(format!("logs/{}.log", file_stem(name)))
    }

    /// A replica's record of when its blocks were final and stored, if the topology asked for one.
    pub fn timings(&self, name: NodeName) -> PathBuf {
        self.folder.join(timings_file(name))
    }

    /// Where a node listens, if it does.
    pub fn listen(&self, name: NodeName) -> Option<SocketAddr> {
        files::read_toml::<Addresses>(&self.config(name)).ok()?.listen
    }

    /// Where a node serves its metrics, if it does.
    pub fn metrics(&self, name: NodeName) -> Option<SocketAddr> {
        files::read_toml::<Addresses>(&self.config(name)).ok()?.metrics
    }

    /// How `binary` runs a node.
    pub fn launch(&self, name: NodeName, binary: &Path) -> Launch {
        let args = vec![role(name).into(), "--config".into(), self.config(name).into()];
        Launch { program: binary.into(), args, log: self.log(name) }
    }

    /// Makes a node reach `others` through a proxy, from its next start on.
    pub fn route(&self, name: NodeName, proxy: SocketAddr, others: &[NodeName]) -> Result<()> {
        let path = self.config(name);
        let proxy = Proxy { address: proxy.to_string(), only: others.to_vec() };
        let mut config: toml::Table = files::read_toml(&path)?;
        config.insert("proxy".into(), toml::Value::try_from(proxy).at(&path)?);
        files::write(&path, config.to_string())
    }

    /// Makes the keys and configuration of a validator that is not in genesis, on a free local port.
    pub fn add_validator(&self, number: u16) -> Result<ValidatorEntry> {
        self.add_validator_at(number, &Placement::free(Ipv4Addr::LOCALHOST.into(), 1)?[0])
    }

    /// Makes the keys and configuration of a validator that is not in genesis.
    pub fn add_validator_at(&self, number: u16, placement: &Placement) -> Result<ValidatorEntry> {
        let name = NodeName::Validator(number);
        let keys = PublicKeys::make(&self.folder, [name])?;
        files::write(
            &self.config(name),
            node_config::text(name, placement, ReplicaSettings::default()),
        )?;
        keys.member(name, &placement.address)
    }

    /// Whether somebody runs this host now.
    pub fn is_running(&self) -> bool {
        File::open(&self.folder).is_ok_and(|folder| folder.try_lock_shared().is_err())
    }

    /// Makes sure that nobody else runs this host, and that its nodes will find their ports free.
    pub fn lock(&self) -> Result<HostLock> {
        let lock = File::open(&self.folder).at(&self.folder)?;
        // Whoever only asks whether the host is occupied holds the lock for an instant too.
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
