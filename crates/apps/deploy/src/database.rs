//! The PostgreSQL servers that a host runs itself, each with the example ledger.
//!
//! A server is created on its host, before the first start. Its agent's URL file is written last,
//! so a server without one is unfinished and is created again. One that has it is never touched.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;

use tidewater_net::{LedgerEntry, Network, NodeName};
use tidewater_postgres::{LocalServer, Login};
use tidewater_protocol::LedgerId;

use crate::error::{At, Error, Result};
use crate::files;
use crate::host::Host;
use crate::layout::url_file;
use crate::supervisor::{Launch, Supervisor};

/// Opens the accounts "0" to `$1` - 1, and those that `$2` names.
const OPEN: &str = "insert into ledger_private.accounts
                    select generate_series(0, $1::bigint - 1)::text union select unnest($2::text[])";
/// Gives each numbered account `$3` minor units of the asset `$2`, which has `$4` decimals.
const FUND: &str = "select ledger.deposit(array(select generate_series(0, $1::bigint - 1)::text),
                                          $2, ($3::text || 'e-' || $4::integer)::numeric)";

impl Host {
    /// The ledgers whose PostgreSQL servers run on this host.
    pub fn databases(&self) -> Vec<LedgerId> {
        let ledger = |name| if let NodeName::Database(id) = name { Some(id) } else { None };
        self.nodes().into_iter().filter_map(ledger).collect()
    }

    /// Opens the server of `ledger`, which [`Self::create_databases`] must have created.
    pub fn database(&self, ledger: LedgerId) -> Result<LocalServer> {
        Ok(LocalServer::open(&self.data(NodeName::Database(ledger)))?)
    }

    /// The path of the file from which the agent of `ledger` reads its database's URL.
    pub(crate) fn url_file(&self, ledger: LedgerId) -> PathBuf {
        self.folder().join(url_file(ledger))
    }

    /// Creates the servers that do not exist yet, in parallel. Fails if PostgreSQL is not installed.
    pub fn create_databases(&self, network: &Network) -> Result<()> {
        std::thread::scope(|scope| {
            let create = |ledger| match self.url_file(ledger).exists() {
                true => self.database(ledger).map(drop),
                false => {
                    let name = NodeName::Database(ledger);
                    let missing =
                        || Error::Invalid(format!("{name} has no `listen`, or no ledger"));
                    let found = self.listen(name).zip(network.ledger(ledger));
                    let (address, entry) = found.ok_or_else(missing)?;
                    self.create_database(network, (ledger, entry), address)
                }
            };
            let spawn = |ledger| scope.spawn(move || create(ledger));
            let threads = Vec::from_iter(self.databases().into_iter().map(spawn));
            threads.into_iter().try_for_each(|it| it.join().expect("the thread does not panic"))
        })
    }

    pub(crate) fn create_database(
        &self,
        network: &Network,
        (ledger, entry): (LedgerId, &LedgerEntry),
        address: SocketAddr,
    ) -> Result<()> {
        let name = NodeName::Database(ledger);
        let data = self.data(name);
        if data.exists() {
            fs::remove_dir_all(&data).at(&data)?;
        }
        let server = LocalServer::create(&data, address)?;
        let (supervisor, command) = (Supervisor::new()?, server.command());
        let args = command.get_args().map(Into::into).collect();
        let program = command.get_program().into();
        supervisor.start(name, Launch { program, args, log: self.log(name) })?;

        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.at(&data)?.block_on(set_up(&server, network, ledger, entry)).map_err(|error| {
            supervisor
                .unexpected_exits()
                .first()
                .map_or(error.into(), |exit| Error::Invalid(exit.to_string()))
        })?;
        files::write_secret(&self.url_file(ledger), server.url(Login::Agent) + "\n")
    }
}

/// Installs the schema and the example ledger, and opens the accounts that the network file gives.
async fn set_up(
    server: &LocalServer,
    network: &Network,
    ledger: LedgerId,
    entry: &LedgerEntry,
) -> std::result::Result<(), tidewater_postgres::Error> {
    server.set_up().await?;
    let (owner, file) = (server.connect(Login::Owner).await?, network.file());
    let (accounts, balance) = (entry.accounts.cast_signed(), file.parameters.opening_balance);
    let names = Vec::from_iter(entry.addresses.keys().map(ToString::to_string));
    owner.execute(OPEN, &[&accounts, &names]).await?;
    // A ledger that joins opens with nothing.
    for asset in file.assets.iter().filter(|_| balance > 0 && !network.has_joined(ledger)) {
        let decimals = i32::from(asset.decimals);
        owner.execute(FUND, &[&accounts, &asset.name, &balance.to_string(), &decimals]).await?;
    }
    // Without these, the first seconds of traffic would share the disk with a vacuum and a recovery.
    owner.batch_execute("vacuum analyze ledger_private.accounts, ledger_private.entries").await?;
    Ok(server.connect(Login::Superuser).await?.batch_execute("checkpoint").await?)
}
