//! The PostgreSQL servers that a host runs itself, each with the example ledger.
//!
//! A server's directory is its ledger's only store, so it is never removed, and its absence never
//! means that the ledger is new. A server is created only while the first-start marker exists,
//! which is written with its configuration. It is built under another name, and renamed when it is
//! complete.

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
    pub fn url_file(&self, ledger: LedgerId) -> PathBuf {
        self.folder().join(url_file(ledger))
    }

    /// Creates the servers that have never run, in parallel, and writes any missing URL file again.
    /// Fails if PostgreSQL is not installed, or if the data of a server that has run is missing or is
    /// an earlier release's.
    pub fn create_databases(&self, network: &Network) -> Result<()> {
        std::thread::scope(|scope| {
            let spawn = |ledger| scope.spawn(move || self.prepare_database(network, ledger));
            let threads = Vec::from_iter(self.databases().into_iter().map(spawn));
            threads.into_iter().try_for_each(|it| it.join().expect("the thread does not panic"))
        })
    }

    fn prepare_database(&self, network: &Network, ledger: LedgerId) -> Result<()> {
        let name = NodeName::Database(ledger);
        let (data, url_file) = (self.data(name), self.url_file(ledger));
        let marker = self.first_start_marker(name);
        if files::is_absent(&data) {
            // A copy of the folder that `init` made has the marker again, but no URL file.
            if files::is_absent(&marker) || !files::is_absent(&url_file) {
                return Err(Error::NoDatabase { name, data, url_file, marker });
            }
            let missing = || Error::Invalid(format!("{name} has no `listen`, or no ledger"));
            let found = self.listen(name).zip(network.ledger(ledger));
            let (address, entry) = found.ok_or_else(missing)?;
            self.create_database(network, (ledger, entry), address)?;
        }
        if self.database(ledger)?.is_outdated() {
            return Err(Error::NotUpgraded(name));
        }
        self.write_missing_url_file(ledger)?;
        files::remove(&marker)
    }

    /// Runs the server of `ledger` while `work` is done, which begins once it accepts connections.
    pub fn with_database<T: Send>(
        &self,
        ledger: LedgerId,
        work: impl Future<Output = T> + Send,
    ) -> Result<T> {
        let server = self.database(ledger)?;
        self.with_process(NodeName::Database(ledger), &server.command(), async {
            let superuser = server.connect(Login::Superuser).await?;
            let result = work.await;
            // The server is stopped as if by a crash. This only spares its next start a failed recovery.
            _ = superuser.batch_execute("checkpoint").await;
            Ok::<_, Error>(result)
        })
    }

    /// Brings a server that an earlier release created, and its agent's login, up to date. The earlier
    /// release cannot use it afterwards, so its agent's steps must have been checked.
    pub fn upgrade_database(&self, ledger: LedgerId) -> Result<()> {
        let (server, url_file) = (self.database(ledger)?, self.url_file(ledger));
        if !server.is_outdated() {
            return Ok(());
        }
        let url = fs::read_to_string(&url_file).at(&url_file)?;
        files::write_secret(&url_file, url.replace("//tidewater_agent:", "//ledger_agent:"))?;
        let config = self.config(NodeName::Replica(ledger, 0));
        let text = fs::read_to_string(&config).at(&config)?;
        if text.parse().is_ok_and(|it: toml::Table| !it.contains_key("single_copy")) {
            // At the end of the file it could fall into a table.
            files::write(&config, format!("{}\n{text}", crate::node_config::SINGLE_COPY))?;
        }
        self.with_process(NodeName::Database(ledger), &server.command(), server.set_up())
    }

    pub(crate) fn write_missing_url_file(&self, ledger: LedgerId) -> Result<()> {
        let (server, url_file) = (self.database(ledger)?, self.url_file(ledger));
        match files::is_absent(&url_file) {
            true => files::write_secret(&url_file, server.url(Login::Agent) + "\n"),
            false => Ok(()),
        }
    }

    /// The path of the file that allows a database or a chain to be created once.
    pub(crate) fn first_start_marker(&self, name: NodeName) -> PathBuf {
        self.config(name).with_extension("first-start")
    }

    /// Builds a new server, and moves it into place. The move fails if there is data already.
    pub(crate) fn create_database(
        &self,
        network: &Network,
        (ledger, entry): (LedgerId, &LedgerEntry),
        address: SocketAddr,
    ) -> Result<()> {
        let name = NodeName::Database(ledger);
        let data = self.data(name);
        let draft = data.with_extension("unfinished");
        if !files::is_absent(&draft) {
            fs::remove_dir_all(&draft).at(&draft)?;
        }
        let server = LocalServer::create(&draft, address)?;
        self.with_process(name, &server.command(), set_up(&server, network, ledger, entry))?;
        files::rename_folder(&draft, &data)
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
