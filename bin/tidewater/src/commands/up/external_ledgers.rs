//! What `tidewater up` prints about the ledgers that are not reference ledgers: how to reach each
//! database with `psql`, and where each third party's connector must listen.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;
use tidewater_deploy::Host;
use tidewater_net::{Network, NodeName};
use tidewater_postgres::Login;

/// The ways into a host's ledgers, by each ledger's name.
#[derive(Serialize)]
pub struct ExternalLedgers {
    databases: BTreeMap<String, Urls>,
    sockets: BTreeMap<String, PathBuf>,
    /// The ledger that the example payment goes to.
    #[serde(skip)]
    payee: Option<String>,
    #[serde(skip)]
    order: Vec<String>,
}

#[derive(Serialize)]
struct Urls {
    application: String,
    owner: String,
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
        let socket = |id| Some((name(id), host.socket(NodeName::Replica(id, 0))?));
        let others = network.ledgers().filter(|id| Some(id) != ids.first());
        Ok(Self {
            databases,
            sockets: network.ledgers().filter_map(socket).collect(),
            payee: ids.iter().copied().skip(1).chain(others).next().map(name),
            order: ids.into_iter().map(name).collect(),
        })
    }
}

impl fmt::Display for ExternalLedgers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, socket) in &self.sockets {
            writeln!(f, "The agent of {name} expects its connector on {}\n", socket.display())?;
        }
        let (Some(payer), Some(payee)) = (self.order.first(), &self.payee) else { return Ok(()) };
        writeln!(f, "Reach each database as an application (--json also gives its owner's URL):")?;
        for name in &self.order {
            writeln!(f, "  {name:<10} psql '{}'", self.databases[name].application)?;
        }
        writeln!(
            f,
            "On {payer}, try:\n  \
             select ledger.pay('invoice-1', '0', '{payee}', '7', 'EUR', 12.50, 'Invoice 1');\n  \
             select sequence, status from tidewater.sends where key = 'invoice-1';\n"
        )
    }
}
