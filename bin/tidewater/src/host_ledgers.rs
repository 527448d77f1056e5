//! The ledgers of one host, as `backup` and `restore` select them.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tidewater_deploy::{Host, Kind};
use tidewater_ledger_node::Config;
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

use crate::names;
use crate::network_dir::NetworkDirArg;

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
    pub fn open(&self) -> Result<(Host, BTreeMap<LedgerId, HostLedger>)> {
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
                replicas.push((index, Config::load(&host.config(name))?));
            }
        }
        ensure!(
            !ledgers.is_empty(),
            "no ledger runs on this host. Validators and relayers need no backup: they start again \
             with empty data folders"
        );
        let mut chosen = Vec::new();
        for text in &self.ledger {
            // The network file does not list a ledger that joined later.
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
