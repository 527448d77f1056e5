//! A PostgreSQL server in a directory of its own, for local networks and tests.
//!
//! The directory holds `data/`, `server.log`, and `server.json` with the address and the passwords.
//! The server accepts only TCP connections with a password, and syncs as a real one does.

use std::{
    fs::{self, OpenOptions},
    io::{self, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tidewater_durable_file as durable_file;
use tokio_postgres::Client;

use crate::{
    database::Database,
    error::Error,
    schema::{InstallOptions, SCHEMA_VERSION, install},
    server_programs::ServerPrograms,
};

/// How long a server may take to start, including recovery from a crash.
const START_TIMEOUT: Duration = Duration::from_secs(120);
const START_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A role that can log in to a local server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Login {
    /// `postgres`, the superuser.
    Superuser,
    /// `ledger_owner`, which owns the database and is no superuser, as in a managed database.
    Owner,
    /// `ledger_agent`, in the role `tidewater_agent`.
    Agent,
    /// `ledger_app`, an application in the role `tidewater_app`. It sees every row, and new accounts
    /// are assigned to it.
    App,
}

impl Login {
    fn role(self) -> &'static str {
        ["postgres", "ledger_owner", "ledger_agent", "ledger_app"][self as usize]
    }
}

/// The contents of `server.json`.
#[derive(Clone, Serialize, Deserialize)]
struct Settings {
    address: SocketAddr,
    /// One password for each [`Login`].
    passwords: [String; 4],
    /// The version of the schema that [`LocalServer::set_up`] last installed.
    #[serde(default)]
    schema_version: i32,
}

/// A server's directory. The server need not be running.
#[derive(Clone)]
pub struct LocalServer {
    directory: PathBuf,
    settings: Settings,
    programs: ServerPrograms,
}

impl LocalServer {
    /// Runs `initdb` in a new directory, for a server that will listen on `address`.
    pub fn create(directory: &Path, address: SocketAddr) -> Result<Self, Error> {
        let passwords = [(); 4].map(|()| const_hex::encode(rand::random::<[u8; 16]>()));
        let (settings, programs) =
            (Settings { address, passwords, schema_version: 0 }, ServerPrograms::find()?);
        let server = Self { directory: directory.into(), settings, programs };
        server.initialize().map_err(|error| failure("create a server in", directory, error))?;
        Ok(server)
    }

    /// Opens a directory that [`create`](Self::create) made.
    pub fn open(directory: &Path) -> Result<Self, Error> {
        let read = || Ok(serde_json::from_slice(&fs::read(directory.join("server.json"))?)?);
        let settings = read().map_err(|error| failure("open the server in", directory, error))?;
        Ok(Self { directory: directory.into(), settings, programs: ServerPrograms::find()? })
    }

    fn initialize(&self) -> io::Result<()> {
        let data = self.data_directory();
        durable_file::create_private_folder(&data)?;
        self.programs.give(&data)?;
        let mut initdb = self.programs.command("initdb", &data);
        initdb.args(["--username=postgres", "--auth=scram-sha-256", "-E", "UTF8", "--locale=C"]);
        // The password goes through a pipe, which the server's user must own to open it by name.
        let (reader, mut writer) = io::pipe()?;
        let owner = std::os::unix::fs::MetadataExt::uid(&fs::metadata(&data)?);
        std::os::unix::fs::fchown(&reader, Some(owner), None)?;
        writeln!(writer, "{}", self.settings.passwords[Login::Superuser as usize])?;
        let output = initdb.arg("--pwfile=/dev/stdin").stdin(reader).output()?;
        if !output.status.success() {
            return Err(io::Error::other(String::from_utf8_lossy(&output.stderr)));
        }
        let append = |name, text: &str| {
            let mut file = OpenOptions::new().append(true).open(data.join(name))?;
            file.write_all(text.as_bytes()).and_then(|()| file.sync_all())
        };
        append("postgresql.conf", include_str!("../sql/local_server.conf"))?;
        append("pg_hba.conf", "host all all all scram-sha-256\n")?;
        let settings = serde_json::to_vec(&self.settings)?;
        durable_file::create_new_private(&self.directory.join("server.json"), &settings)
    }

    /// Returns PostgreSQL's data directory.
    pub fn data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Returns the connection string for a role, with its password. `psql` accepts it too.
    pub fn url(&self, login: Login) -> String {
        self.url_of(login, if login == Login::Superuser { "postgres" } else { "ledger" })
    }

    fn url_of(&self, login: Login, name: &str) -> String {
        let Settings { address, passwords, .. } = &self.settings;
        let (role, password) = (login.role(), &passwords[login as usize]);
        format!("postgresql://{role}:{password}@{address}/{name}?sslmode=disable")
    }

    /// Returns the database as a role reaches it.
    pub fn database(&self, login: Login) -> Result<Database, Error> {
        Database::new(&self.url(login))
    }

    /// Returns the command that runs the server in the foreground, with its log on standard error.
    /// `SIGINT` stops it cleanly, and `SIGQUIT` at once. `SIGTERM` waits for every client to leave.
    pub fn command(&self) -> Command {
        let mut command = self.programs.command("postgres", &self.data_directory());
        let address = self.settings.address;
        command.args(["-h", &address.ip().to_string(), "-p", &address.port().to_string()]);
        command
    }

    /// Starts the server, and does not wait until it accepts connections.
    pub fn start(&self) -> Result<RunningServer, Error> {
        let spawn = || {
            let log = self.directory.join("server.log");
            let log = OpenOptions::new().create(true).append(true).open(log)?;
            self.command().stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()
        };
        spawn().map(RunningServer).map_err(|it| failure("start the server in", &self.directory, it))
    }

    /// Connects, and waits for a server that is still starting.
    pub async fn connect(&self, login: Login) -> Result<Client, Error> {
        let (database, deadline) = (self.database(login)?, Instant::now() + START_TIMEOUT);
        loop {
            match database.connect().await {
                Err(Error::Unavailable(_)) if Instant::now() < deadline => {
                    tokio::time::sleep(START_POLL_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    /// Waits for the started server, and creates the database `ledger`, with Tidewater's schema, the
    /// example ledger and every [`Login`]. It is safe to repeat. It upgrades an earlier release's, which
    /// the caller must have [checked](InstallOptions::is_checked).
    pub async fn set_up(&self) -> Result<(), Error> {
        let superuser = self.connect(Login::Superuser).await?;
        // The connection limit keeps an application from using up the slots that the agent needs.
        let logins =
            [(Login::Owner, "createrole"), (Login::Agent, ""), (Login::App, "connection limit 80")];
        for (login, options) in logins {
            let (role, password) = (login.role(), &self.settings.passwords[login as usize]);
            let create = format!(
                "do $$ begin create role {role} login {options} password '{password}';
                 exception when duplicate_object then end $$"
            );
            superuser.batch_execute(&create).await?;
        }
        let exists = "select from pg_database where datname = 'ledger'";
        if superuser.query_opt(exists, &[]).await?.is_none() {
            superuser.batch_execute("create database ledger owner ledger_owner").await?;
        }
        // Each database has its own event triggers, and all share the catalog of roles.
        superuser
            .batch_execute("revoke connect on database postgres, template1 from public")
            .await?;
        // An earlier release made the roles themselves the logins.
        let revoke_logins = "do $$ begin alter role tidewater_agent nologin password null;
                                         alter role tidewater_app nologin password null;
                             exception when undefined_object then end $$";
        superuser.batch_execute(revoke_logins).await?;
        let options =
            InstallOptions { example_ledger: true, is_checked: true, ..Default::default() };
        install(&self.database(Login::Owner)?, options).await?;
        let assign = "grant tidewater_agent to ledger_agent; grant tidewater_app to ledger_app;
                      insert into tidewater_private.trusted_logins values ('ledger_app') on conflict do nothing;
                      alter table ledger_private.accounts alter login set default 'ledger_app';
                      update ledger_private.accounts set login = 'ledger_app' where login = 'tidewater_app'";
        self.connect(Login::Owner).await?.batch_execute(assign).await?;
        let options = InstallOptions { confine_apps: true, ..Default::default() };
        let as_superuser = Database::new(&self.url_of(Login::Superuser, "ledger"))?;
        install(&as_superuser, options).await?;
        let settings = Settings { schema_version: SCHEMA_VERSION, ..self.settings.clone() };
        let file = self.directory.join("server.json");
        let write = || durable_file::create_private(&file, &serde_json::to_vec(&settings)?);
        write().map_err(|error| failure("write", &file, error))
    }

    /// Whether, when it was opened, the server still needed this release's [`set_up`](Self::set_up).
    pub fn is_outdated(&self) -> bool {
        self.settings.schema_version < SCHEMA_VERSION
    }
}

fn failure(action: &str, directory: &Path, error: io::Error) -> Error {
    Error::Misconfigured(format!("cannot {action} {}: {error}", directory.display()))
}

/// A server's process. Dropping it stops the server at once, without a checkpoint, as a crash would.
pub struct RunningServer(Child);

impl RunningServer {
    /// Stops the server cleanly, so that its next start needs no recovery.
    pub fn stop(mut self) {
        self.signal_and_wait(Signal::INT);
    }

    fn signal_and_wait(&mut self, signal: Signal) {
        if let Ok(None) = self.0.try_wait() {
            let _ = kill_process(Pid::from_child(&self.0), signal);
            let _ = self.0.wait();
        }
    }
}

impl Drop for RunningServer {
    fn drop(&mut self) {
        self.signal_and_wait(Signal::QUIT);
    }
}
