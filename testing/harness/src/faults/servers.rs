//! Where the servers run that a network's file does not name: the databases' primaries and standbys, and the gateways.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewater_deploy::{Host, LOCAL, NetworkDir, reserve_ports};
use tidewater_net::{NodeName, durable_file};
use tidewater_protocol::LedgerId;

use crate::database;
use crate::scenario::{Action, Episode, Scenario};

/// The databases' and gateways' places.
#[derive(Clone, Serialize, Deserialize)]
pub struct Servers {
    /// By ledger: the first primary, its standbys, and the spares that replace the last standby after a failover.
    pub databases: BTreeMap<u16, Vec<Server>>,
    /// The gateways. A port of 0 stands for any free one.
    pub gateways: Vec<Server>,
    /// The password of every login of those databases.
    password: String,
}

/// One server's place.
#[derive(Clone, Serialize, Deserialize)]
pub struct Server {
    /// The name of its host in the topology.
    pub host: String,
    /// Where it listens.
    pub address: SocketAddr,
}

impl Server {
    pub(super) fn is_on(&self, host: &Host) -> bool {
        host.name().is_some_and(|name| name == self.host)
    }
}

impl Servers {
    /// These servers, with a new password.
    pub fn new(databases: BTreeMap<u16, Vec<Server>>, gateways: Vec<Server>) -> Self {
        Self { databases, gateways, password: const_hex::encode(rand::random::<[u8; 16]>()) }
    }

    /// Places them all on the one `host` of a local network. A database without standbys is left as it is.
    pub(super) fn local(host: &Host, scenario: &Scenario, episodes: &[Episode]) -> Result<Self> {
        let (ip, standbys) = (Ipv4Addr::LOCALHOST.into(), usize::from(scenario.network.standbys));
        let at = |port| Server { host: LOCAL.into(), address: SocketAddr::new(ip, port) };
        let mut databases = BTreeMap::new();
        for ledger in host.databases().into_iter().filter(|_| standbys > 0) {
            let name = NodeName::Database(ledger);
            let failovers =
                episodes.iter().filter(|it| matches!(it.action, Action::Failover { .. }));
            let others = standbys.max(failovers.filter(|it| it.disables(name)).count() + 1);
            let primary = host.listen(name).context("a database has no address")?.port();
            let ports = [primary].into_iter().chain(reserve_ports(ip, others)?);
            databases.insert(ledger.0, ports.map(at).collect());
        }
        Ok(Self::new(databases, vec![at(0); scenario.gateways.into()]))
    }

    /// Tells the load and the audit where each database is. The first primary is last in their list,
    /// because once it is lost a login would wait for it.
    pub fn write_urls(&self, dir: &NetworkDir) -> Result<()> {
        self.databases.iter().try_for_each(|(&ledger, servers)| {
            self.write_url(dir, LedgerId(ledger), servers.iter().rev())
        })
    }

    /// Tells them that the database of `ledger` is the one among `servers` that accepts writes.
    pub(super) fn write_url<'a>(
        &self,
        dir: &NetworkDir,
        ledger: LedgerId,
        servers: impl IntoIterator<Item = &'a Server>,
    ) -> Result<()> {
        let url = self.url("ledger_app", servers);
        Ok(durable_file::create_private(&database::url_file(dir, ledger), url.as_bytes())?)
    }

    /// The connection string with which `login` reaches a database at any of its `servers`.
    pub(super) fn url<'a>(
        &self,
        login: &str,
        servers: impl IntoIterator<Item = &'a Server>,
    ) -> String {
        let hosts = Vec::from_iter(servers.into_iter().map(|it| it.address.to_string())).join(",");
        format!("postgresql://{login}:{}@{hosts}/ledger?sslmode=disable", self.password)
    }

    pub(super) fn password(&self) -> &str {
        &self.password
    }
}
