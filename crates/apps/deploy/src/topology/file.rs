//! Parses the topology file, which `packaging/topology.toml` documents. Paths in it are relative to
//! the file.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tidewater_net::{NodeName, Parameters};
use tidewater_protocol::{LedgerId, Rules};

use super::{AssetPlan, DEFAULT_RULES, HostPlan, LedgerPlan, Names, Placement, Shape, Topology};
use crate::error::{Error, Result};
use crate::files::read_toml;
use crate::layout::file_stem;

const FIRST_PORT: u16 = 7100;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TopologyFile {
    rules: Option<Rules>,
    accounts: Option<u64>,
    retention_s: Option<u64>,
    proof_retention_s: Option<u64>,
    keep_bytes: Option<u64>,
    // Has each replica and agent log its blocks' times, from which an audit tells the stages of a
    // delivery apart. Its cost was not measured. It is off because only a measurement reads those
    // files. Turn it on to measure a network on several machines. See journal/measurements/separate-machines.md.
    #[serde(default)]
    timings: bool,
    #[serde(default)]
    open: bool,
    #[serde(default)]
    single_copy: bool,
    #[serde(default)]
    parameters: Parameters,
    host: Vec<HostSection>,
    #[serde(default)]
    ledger: BTreeMap<u16, LedgerPlan>,
    #[serde(default)]
    assets: Vec<AssetPlan>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HostSection {
    name: String,
    address: String,
    listen: Option<IpAddr>,
    metrics: Option<IpAddr>,
    first_port: Option<u16>,
    nodes: Vec<Names>,
    public_keys: Option<PathBuf>,
    mirrors: Option<PathBuf>,
}

impl Topology {
    /// Reads and checks a topology file.
    pub fn read(path: &Path) -> Result<Self> {
        let keys: TopologyFile = read_toml(path)?;
        let invalid = |invalid: String| Error::File { path: path.into(), cause: invalid.into() };
        let beside = |file: &PathBuf| path.parent().unwrap_or(path).join(file);

        let mut hosts = Vec::new();
        for host in &keys.host {
            let public_keys = host.public_keys.as_ref().map(|file| read_toml(&beside(file)));
            let (name, nodes) = (host.name.clone(), host.placement().map_err(invalid)?);
            hosts.push(HostPlan { name, nodes, public_keys: public_keys.transpose()? });
        }
        check_distinct(&hosts).map_err(invalid)?;
        if keys.rules.is_some_and(|it| it.is_first()) {
            return Err(invalid("no new network can have rules 1: leave out `rules`".into()));
        }

        let ledgers = keys.ledger.into_iter().map(|(id, plan)| {
            let account_keys = plan.account_keys.as_ref().map(beside);
            // Nothing here can fund the accounts of a ledger that exists already.
            let exists = plan.database.is_some() || plan.socket.is_some() || plan.chain.is_some();
            let accounts = plan.accounts.or(exists.then_some(0));
            (LedgerId(id), LedgerPlan { account_keys, accounts, ..plan })
        });
        let mut topology = Self {
            rules: keys.rules.unwrap_or(DEFAULT_RULES),
            hosts,
            ledgers: ledgers.collect(),
            assets: keys.assets,
            accounts: keys.accounts.unwrap_or(Shape::default().accounts),
            parameters: keys.parameters,
            retention_s: keys.retention_s,
            proof_retention_s: keys.proof_retention_s,
            keep_bytes: keys.keep_bytes,
            listed: Vec::new(),
            open: keys.open,
            timings: keys.timings,
            single_copy: keys.single_copy,
        };
        topology.check().map_err(invalid)?;
        let written: toml::Table = read_toml(path)?;
        if written.get("parameters").and_then(|it| it.get("checkpoint_ms")).is_none() {
            topology.fit_checkpoint_interval();
        }
        Ok(topology)
    }
}

impl HostSection {
    /// Assigns two consecutive ports to each node, in the order written: one to listen on, and one
    /// for metrics.
    fn placement(&self) -> std::result::Result<BTreeMap<NodeName, Placement>, String> {
        let name = &self.name;
        let plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        if name.is_empty() || name.starts_with('.') || !name.chars().all(plain) {
            return Err(format!("`{name}` cannot name a host: use letters, digits, - _ and ."));
        }
        let (machine, anywhere): (_, IpAddr) = match self.address.parse() {
            Ok(IpAddr::V6(ip)) => (format!("[{ip}]"), Ipv6Addr::UNSPECIFIED.into()),
            Ok(ip) if ip.is_loopback() => (ip.to_string(), ip),
            _ if !self.address.is_empty() && self.address.chars().all(plain) => {
                (self.address.clone(), Ipv4Addr::UNSPECIFIED.into())
            }
            _ => return Err(format!("{name}'s `address` must be a name or an IP, with no port")),
        };

        if self.mirrors.as_ref().is_some_and(|folder| folder.is_relative()) {
            return Err(format!("{name}'s `mirrors` must be an absolute path on that host"));
        }
        let mut ports = self.first_port.unwrap_or(FIRST_PORT).max(1)..=u16::MAX;
        let mut nodes = BTreeMap::new();
        for &node in self.nodes.iter().flat_map(|names| &names.0) {
            let Some((port, metrics)) = ports.next().zip(ports.next()) else {
                return Err(format!("{name} runs out of ports: lower its `first_port`"));
            };
            // A database or a chain serves only its own host, because its connections have no TLS.
            let ip = match node {
                NodeName::Database(_) | NodeName::Chain(_) => Ipv4Addr::LOCALHOST.into(),
                _ => self.listen.unwrap_or(anywhere),
            };
            let placement = Placement {
                address: format!("{machine}:{port}"),
                listen: (ip, port).into(),
                metrics: (self.metrics.unwrap_or(Ipv4Addr::LOCALHOST.into()), metrics).into(),
                mirror: self.mirrors.as_ref().map(|folder| folder.join(file_stem(node))),
            };
            if nodes.insert(node, placement).is_some() {
                return Err(format!("{name} lists {node} twice"));
            }
        }
        Ok(nodes)
    }
}

fn check_distinct(hosts: &[HostPlan]) -> std::result::Result<(), String> {
    let (mut names, mut homes, mut addresses) = (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
    for HostPlan { name, nodes, .. } in hosts {
        if !names.insert(name) {
            return Err(format!("two hosts are called {name}"));
        }
        for (node, Placement { address, .. }) in nodes {
            if let Some(other) = homes.insert(node, name) {
                return Err(format!(
                    "{node} is on both {other} and {name}: a node must run on exactly one host"
                ));
            }
            if !addresses.insert(address) {
                return Err(format!(
                    "two nodes are at {address}: give {name} another `first_port`"
                ));
            }
        }
    }
    Ok(())
}
