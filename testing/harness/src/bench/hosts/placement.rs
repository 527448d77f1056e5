//! The file in which an operator places a scenario's databases and gateways on the topology's hosts.

use std::{collections::BTreeMap, fs, net::ToSocketAddrs, path::Path};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, de::DeserializeOwned};
use tidewater_deploy::{Kind, Placement, Topology};
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

use crate::faults::{Server, Servers};
use crate::scenario::Scenario;

/// Each place is `HOST:PORT`, with a host's name in the topology.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
struct ServersFile {
    /// By ledger, the primary and then its standbys.
    databases: BTreeMap<u16, Vec<String>>,
    gateways: Vec<String>,
}

/// The part of a topology's file that has the addresses of hosts without nodes too.
#[derive(Deserialize)]
struct Hosts {
    host: Vec<HostAddress>,
}

#[derive(Deserialize)]
struct HostAddress {
    name: String,
    address: String,
}

/// Reads the places in `file`, which must be exactly those that `scenario` needs.
pub(super) fn read_servers(
    file: Option<&Path>,
    topology_file: &Path,
    scenario: &Scenario,
) -> Result<Servers> {
    let ServersFile { databases, gateways } = file.map(read_toml).transpose()?.unwrap_or_default();
    let (listed, needed) = (gateways.len(), usize::from(scenario.gateways));
    ensure!(listed == needed, "the scenario has {needed} gateways, and --servers places {listed}");
    for ledger in (0..scenario.network.ledgers).chain(databases.keys().copied()) {
        let is_database = scenario.network.kinds.is_database(LedgerId(ledger));
        let needed = if is_database { 1 + usize::from(scenario.network.standbys) } else { 0 };
        let listed = databases.get(&ledger).map_or(0, Vec::len);
        ensure!(
            listed == needed,
            "ledger {ledger} has {needed} database servers, and --servers places {listed}"
        );
    }
    let hosts: Hosts = read_toml(topology_file)?;
    let resolve =
        |places: &[String]| places.iter().map(|it| hosts.resolve(it)).collect::<Result<_>>();
    let databases = databases.iter().filter(|(_, places)| !places.is_empty());
    let databases = databases.map(|(&ledger, places)| Ok((ledger, resolve(places)?)));
    Ok(Servers::new(databases.collect::<Result<_>>()?, resolve(&gateways)?))
}

/// Makes each ledger of `servers` a database in `topology`, with the node `database/N` where its primary is.
pub(super) fn place_primaries(servers: &Servers, topology: &mut Topology) {
    for (&ledger, places) in &servers.databases {
        let (node, Server { host, address }) = (NodeName::Database(LedgerId(ledger)), &places[0]);
        topology.ledgers.entry(LedgerId(ledger)).or_default().kind = Kind::Postgres;
        for plan in &mut topology.hosts {
            plan.nodes.remove(&node);
            if plan.name == *host {
                let (listen, metrics) = (*address, *address);
                plan.nodes.insert(
                    node,
                    Placement { address: address.to_string(), listen, metrics, mirror: None },
                );
            }
        }
    }
}

impl Hosts {
    fn resolve(&self, place: &str) -> Result<Server> {
        let parsed =
            place.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)));
        let (host, port) = parsed
            .filter(|&(_, port)| port > 0)
            .with_context(|| format!("`{place}` is not HOST:PORT"))?;
        let entry = self.host.iter().find(|it| it.name == host);
        let machine = &entry.with_context(|| format!("the topology has no host `{host}`"))?.address;
        let unresolved = || format!("cannot resolve {machine}, the address of {host}");
        let address = (machine.as_str(), port).to_socket_addrs().with_context(unresolved)?.next();
        Ok(Server { host: host.into(), address: address.with_context(unresolved)? })
    }
}

fn read_toml<T: DeserializeOwned>(file: &Path) -> Result<T> {
    let text =
        fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    toml::from_str(&text).with_context(|| file.display().to_string())
}
