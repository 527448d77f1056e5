//! What `tidewater up` prints about the ledgers that are not reference ledgers: how to reach each
//! database with `psql` and each local chain, and where each third party's connector must listen.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;
use tidewater_deploy::Host;
use tidewater_evm::{Address, ChainFile};
use tidewater_net::{Network, NodeName};
use tidewater_postgres::Login;

use crate::evm_ledger::is_evm;

/// The ways into a host's ledgers, by each ledger's name.
#[derive(Serialize)]
pub struct ExternalLedgers {
    databases: BTreeMap<String, Urls>,
    sockets: BTreeMap<String, PathBuf>,
    chains: BTreeMap<String, Chain>,
    /// The ledger and the account that the example payment goes to.
    #[serde(skip)]
    payee: Option<(String, String)>,
    #[serde(skip)]
    order: Vec<String>,
}

#[derive(Serialize)]
struct Urls {
    application: String,
    owner: String,
}

#[derive(Serialize)]
struct Chain {
    rpc: String,
    chain_id: u64,
    gateway: Address,
}

impl ExternalLedgers {
    pub fn of(network: &Network, host: &Host) -> Result<Self> {
        let network = &network.latest();
        let name = |id| network.register().ledger_name(id);
        let (ids, mut databases) = (host.databases(), BTreeMap::new());
        for &id in &ids {
            let server = host.database(id)?;
            let urls =
                Urls { application: server.url(Login::App), owner: server.url(Login::Owner) };
            databases.insert(name(id), urls);
        }
        let mut chains = BTreeMap::new();
        for id in host.chains() {
            let file = ChainFile::load(&ChainFile::path(host.folder(), id))?;
            let gateway = file.deployed()?.gateway;
            chains.insert(name(id), Chain { rpc: file.rpc, chain_id: file.chain_id, gateway });
        }
        let socket = |id| Some((name(id), host.socket(NodeName::Replica(id, 0))?));
        let others = network.ledgers().filter(|id| Some(id) != ids.first());
        let payee = ids.iter().copied().skip(1).chain(others).next();
        // SQL writes bytes that are not text with a leading \x.
        let account =
            |id| if is_evm(network, id) { format!("\\x{}", "a7".repeat(20)) } else { "7".into() };
        Ok(Self {
            databases,
            chains,
            sockets: network.ledgers().filter_map(socket).collect(),
            payee: payee.map(|id| (name(id), account(id))),
            order: ids.into_iter().map(name).collect(),
        })
    }
}

impl fmt::Display for ExternalLedgers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, socket) in &self.sockets {
            writeln!(f, "The agent of {name} expects its connector on {}\n", socket.display())?;
        }
        for (name, Chain { rpc, chain_id, gateway }) in &self.chains {
            writeln!(
                f,
                "Ledger {name} is chain {chain_id} at {rpc}, and its gateway is {gateway}\n"
            )?;
        }
        let (Some(payer), Some((payee, account))) = (self.order.first(), &self.payee) else {
            return Ok(());
        };
        writeln!(f, "Reach each database as an application (--json also gives its owner's URL):")?;
        for name in &self.order {
            writeln!(f, "  {name:<10} psql '{}'", self.databases[name].application)?;
        }
        writeln!(
            f,
            "On {payer}, try:\n  \
             select ledger.pay('invoice-1', '0', '{payee}', '{account}', 'EUR', 12.50, 'Invoice 1');\n  \
             select sequence, status from tidewater.sends where key = 'invoice-1';\n"
        )
    }
}
