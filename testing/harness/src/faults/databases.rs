//! Runs one host's part of the databases' standbys, and fails over to them.
//!
//! A database's [`Servers`] are numbered from 0, and the node `database/N` is whichever is the primary. The
//! host of its agent is its operator, and reaches the servers by SQL, wherever they are.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use anyhow::Result;
use futures::future::{select_ok, try_join_all};
use parking_lot::Mutex;
use tidewater_deploy::{Host, Launch, NetworkDir, Supervisor};
use tidewater_net::NodeName;
use tidewater_postgres::{Login, ServerPrograms};
use tidewater_protocol::LedgerId;
use tokio::runtime::Builder;

use super::replication::{self, Administrator, primary_conninfo};
use super::servers::{Server, Servers};
use crate::stats::{DATABASES, STANDBYS};

pub struct Databases {
    dir: NetworkDir,
    host: Host,
    binary: PathBuf,
    servers: Servers,
    /// By the servers' numbers, since a supervisor has one process for each name. The first is the host's own.
    supervisors: Vec<Arc<Supervisor>>,
    roles: Mutex<BTreeMap<LedgerId, Roles>>,
}

/// What one database's servers are, as far as this host knows.
#[derive(Clone)]
struct Roles {
    primary: usize,
    standbys: Vec<usize>,
    next_spare: usize,
}

impl Databases {
    /// Configures the host's primaries and agents for so many `standbys`, before its `supervisor` starts them.
    pub fn configure(
        (dir, host): (&NetworkDir, &Host),
        (binary, supervisor): (&Path, Arc<Supervisor>),
        servers: Servers,
        standbys: usize,
    ) -> Result<Self> {
        let mut supervisors = vec![supervisor];
        for _ in 1..servers.databases.values().map(Vec::len).max().unwrap_or(0) {
            supervisors.push(Arc::new(Supervisor::of_host(true)?));
        }
        let first =
            Roles { primary: 0, standbys: (1..=standbys).collect(), next_spare: standbys + 1 };
        let roles =
            Mutex::new(servers.databases.keys().map(|&it| (LedgerId(it), first.clone())).collect());
        let databases = Self {
            dir: dir.clone(),
            host: host.clone(),
            binary: binary.into(),
            servers,
            supervisors,
            roles,
        };
        in_parallel(databases.ledgers(), |ledger| {
            databases.configure_primary(ledger, standbys > 0)?;
            databases.configure_agent(ledger, standbys > 0)
        })?;
        Ok(databases)
    }

    fn configure_primary(&self, ledger: LedgerId, has_standbys: bool) -> Result<()> {
        if !self.places(ledger)[0].is_on(&self.host) {
            return Ok(());
        }
        let server = self.host.database(ledger)?;
        // A host that was interrupted has done this before.
        if replication::admits_standbys(&server.data_directory())? {
            return Ok(());
        }
        self.host.with_database(ledger, async {
            let primary = Administrator::connect(&server.url(Login::Superuser)).await?;
            if has_standbys {
                primary.require_a_standby(self.places(ledger).len()).await?;
            }
            primary.set_passwords(self.servers.password()).await
        })??;
        replication::admit_standbys(&server.data_directory())
    }

    fn configure_agent(&self, ledger: LedgerId, has_standbys: bool) -> Result<()> {
        if !self.is_operator(ledger) {
            return Ok(());
        }
        fs::write(
            self.host.url_file(ledger),
            self.servers.url("ledger_agent", self.places(ledger)),
        )?;
        let file = self.host.config(NodeName::Replica(ledger, 0));
        let mut config: toml::Table = fs::read_to_string(&file)?.parse()?;
        config.insert("single_copy".into(), (!has_standbys).into());
        Ok(fs::write(file, config.to_string())?)
    }

    /// Waits until the other hosts have set up the databases of this one's agents, which would exit if
    /// they came before their passwords.
    pub fn await_remote_databases(&self) -> Result<()> {
        let is_awaited =
            |&it: &LedgerId| self.is_operator(it) && self.is_remote(NodeName::Database(it));
        in_parallel(self.ledgers().filter(is_awaited), |ledger| {
            let logins =
                (0..self.places(ledger).len()).map(|it| Box::pin(self.administrator(ledger, it)));
            Builder::new_current_thread()
                .enable_all()
                .build()?
                .block_on(select_ok(logins))
                .map(drop)
        })
    }

    /// Creates and starts this host's standbys of the `chosen` databases, whose primaries must be starting.
    pub fn start_standbys(&self, chosen: impl Fn(LedgerId) -> bool) -> Result<()> {
        in_parallel(self.ledgers().filter(|&it| chosen(it)), |ledger| {
            let standbys = self.roles(ledger).standbys.into_iter();
            let mut own = standbys.filter(|&number| self.places(ledger)[number].is_on(&self.host));
            own.try_for_each(|number| self.start_standby(ledger, number))
        })
    }

    fn start_standby(&self, ledger: LedgerId, number: usize) -> Result<()> {
        let (primary, data) = (self.roles(ledger).primary, self.data(ledger, number));
        if !data.exists() {
            let source = (self.places(ledger)[primary].address, self.servers.password());
            replication::create_standby(&data, source, &self.conninfo(ledger, primary, number))?;
        }
        self.start_server(ledger, number)
    }

    /// Waits until every standby of `ledger` follows its running primary, if this host is its operator.
    pub async fn await_standbys(&self, ledger: LedgerId) -> Result<()> {
        if !self.is_operator(ledger) {
            return Ok(());
        }
        let Roles { primary, standbys, .. } = self.roles(ledger);
        self.administrator(ledger, primary).await?.await_standbys(standbys.len()).await
    }

    /// Promotes the standby that has the most WAL, once the primary is dead. Returns the old primary's number.
    pub async fn promote(&self, ledger: LedgerId) -> Result<usize> {
        let mut roles = self.roles(ledger);
        replication::await_death(self.places(ledger)[roles.primary].address).await?;
        let standbys =
            try_join_all(roles.standbys.iter().map(|&it| self.administrator(ledger, it))).await?;
        let place = replication::furthest(&standbys).await?;
        standbys[place].promote().await?;
        let lost = std::mem::replace(&mut roles.primary, roles.standbys.remove(place));
        self.servers.write_url(&self.dir, ledger, [&self.places(ledger)[roles.primary]])?;
        self.roles.lock().insert(ledger, roles);
        Ok(lost)
    }

    /// Makes the other standbys follow the promoted one. If none is left, it creates one on this host.
    pub async fn restore_second_copy(&self, ledger: LedgerId) -> Result<()> {
        let Roles { primary, standbys, next_spare } = self.roles(ledger);
        for &number in &standbys {
            let standby = self.administrator(ledger, number).await?;
            standby.follow(&self.conninfo(ledger, primary, number)).await?;
        }
        if standbys.is_empty() {
            self.start_standby(ledger, next_spare)?;
            let roles = Roles { primary, standbys: vec![next_spare], next_spare: next_spare + 1 };
            self.roles.lock().insert(ledger, roles);
        }
        self.await_standbys(ledger).await
    }

    /// Starts the server `number` of `ledger`, in whichever role its files give it.
    pub fn start_server(&self, ledger: LedgerId, number: usize) -> Result<()> {
        let launch = self.launch_server(ledger, number)?;
        Ok(self.supervisors[number].start(NodeName::Database(ledger), launch)?)
    }

    /// The ledgers whose databases have [`Servers`].
    pub fn ledgers(&self) -> impl Iterator<Item = LedgerId> {
        self.servers.databases.keys().copied().map(LedgerId)
    }

    /// Whether `ledger` is one of those, and this host has its agent.
    pub fn is_operator(&self, ledger: LedgerId) -> bool {
        self.servers.databases.contains_key(&ledger.0)
            && self.host.config(NodeName::Replica(ledger, 0)).exists()
    }

    /// Whether the node `name` is a primary on another host.
    pub fn is_remote(&self, name: NodeName) -> bool {
        self.primary(name)
            .is_some_and(|(ledger, number)| !self.places(ledger)[number].is_on(&self.host))
    }

    /// The supervisor that has the process of the node `name`.
    pub fn supervisor(&self, name: NodeName) -> &Supervisor {
        &self.supervisors[self.primary(name).map_or(0, |(_, number)| number)]
    }

    /// The command line of the honest node `name`.
    pub fn launch(&self, name: NodeName) -> Result<Launch> {
        match self.primary(name) {
            Some((ledger, number)) => self.launch_server(ledger, number),
            None => Ok(self.host.launch(name, &self.binary)),
        }
    }

    /// The process id of each server that began as a standby, with its role in the figures.
    pub fn pids(&self) -> impl Iterator<Item = (&'static str, u32)> {
        self.supervisors.iter().enumerate().skip(1).flat_map(move |(number, supervisor)| {
            supervisor.pids().into_iter().map(move |(name, pid)| {
                let is_primary = self.primary(name).is_some_and(|(_, primary)| primary == number);
                (if is_primary { DATABASES } else { STANDBYS }, pid)
            })
        })
    }

    /// The folders that those servers have, if they are on this host.
    pub fn folders(&self) -> impl Iterator<Item = PathBuf> {
        self.ledgers()
            .flat_map(move |it| (1..self.places(it).len()).map(move |number| self.data(it, number)))
    }

    /// Each unexpected exit of those servers, in words.
    pub fn exits(&self) -> impl Iterator<Item = String> {
        let exits = self.supervisors.iter().skip(1).flat_map(|it| it.unexpected_exits());
        exits.map(|it| format!("a standby of {it}"))
    }

    fn primary(&self, name: NodeName) -> Option<(LedgerId, usize)> {
        let NodeName::Database(ledger) = name else { return None };
        Some((ledger, self.roles.lock().get(&ledger)?.primary))
    }

    fn roles(&self, ledger: LedgerId) -> Roles {
        self.roles.lock()[&ledger].clone()
    }

    fn places(&self, ledger: LedgerId) -> &[Server] {
        &self.servers.databases[&ledger.0]
    }

    /// The data directory of a server other than the first.
    fn data(&self, ledger: LedgerId, number: usize) -> PathBuf {
        self.host.data(NodeName::Database(ledger)).with_extension(format!("server-{number}"))
    }

    fn launch_server(&self, ledger: LedgerId, number: usize) -> Result<Launch> {
        let first = self.host.launch(NodeName::Database(ledger), &self.binary);
        if number == 0 {
            return Ok(first);
        }
        let address = self.places(ledger)[number].address;
        let mut command = ServerPrograms::find()?.command("postgres", &self.data(ledger, number));
        command.args(["-h", &address.ip().to_string(), "-p", &address.port().to_string()]);
        Ok(Launch {
            program: command.get_program().into(),
            args: command.get_args().map(Into::into).collect(),
            log: first.log.with_extension(format!("server-{number}.log")),
            chain_rpc: None,
        })
    }

    fn superuser_url(&self, ledger: LedgerId, number: usize) -> String {
        self.servers.url("postgres", [&self.places(ledger)[number]])
    }

    fn conninfo(&self, ledger: LedgerId, primary: usize, standby: usize) -> String {
        primary_conninfo(&self.superuser_url(ledger, primary), standby)
    }

    async fn administrator(&self, ledger: LedgerId, number: usize) -> Result<Administrator> {
        Administrator::connect(&self.superuser_url(ledger, number)).await
    }
}

/// Does `work` for each of `ledgers`, on a thread of its own.
fn in_parallel(
    ledgers: impl Iterator<Item = LedgerId>,
    work: impl Fn(LedgerId) -> Result<()> + Sync,
) -> Result<()> {
    let work = &work;
    thread::scope(|scope| {
        let threads = Vec::from_iter(ledgers.map(|ledger| scope.spawn(move || work(ledger))));
        threads.into_iter().try_for_each(|it| it.join().expect("the thread does not panic"))
    })
}
