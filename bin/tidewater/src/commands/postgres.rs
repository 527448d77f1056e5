//! `tidewater postgres`: sets up and maintains a PostgreSQL database that is a ledger.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_agent::Config;
use tidewater_cli::{Output, block_on};
use tidewater_postgres::{
    Database, InstallOptions, Installation, PostgresConnector, SCHEMA_VERSION,
};

use super::agent::{Agent, journal, replay};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subcommand: Subcommand,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Create or upgrade Tidewater's tables, functions and roles in an existing database
    Install {
        #[command(flatten)]
        database: DatabaseArgs,

        // Gives a database accounts and payments to try. It gains nothing that could be measured.
        // It is off because an owner has books of its own. Turn it on for a trial, or as a pattern
        // for those. See journal/decisions/postgres.md.
        /// Also create the example double-entry ledger, in the schema `ledger`
        #[arg(long)]
        example_ledger: bool,

        // Keeps an application's login from blocking the server. The gain was not measured. It is
        // off because it needs a superuser, takes rights from every login, and forbids applications
        // serializable transactions. Turn it on wherever an application is not trusted, as `up`
        // does. See journal/reviews/review-application.md.
        /// Forbid DDL to the applications' roles, and let the agent end their sessions that block
        /// the server. PUBLIC loses advisory locks, large objects and temporary tables. This needs
        /// a superuser
        #[arg(long)]
        confine_apps: bool,

        /// The start of the three roles' names. Each ledger on one server needs its own. The
        /// default is the prefix of the first installation, or else `tidewater`
        #[arg(long, value_name = "PREFIX")]
        role_prefix: Option<String>,

        // Lets `install` change a schema that an earlier release has used. It gains nothing that
        // could be measured. It is off because that release cannot run afterwards. Turn it on once
        // `tidewater upgrade` has passed on every host. See journal/bugs/bug-safety-20.md.
        /// Upgrade an earlier release's schema, since `tidewater upgrade` has passed on every host
        #[arg(long)]
        checked: bool,
    },
    /// Run the agent of a PostgreSQL ledger
    Agent(AgentArgs),
    /// Bring an old copy of the database forward from the agent's journal
    Replay {
        #[command(flatten)]
        agent: AgentArgs,
        #[command(flatten)]
        replay: replay::Args,
    },
    /// Let applications send again after a replay
    OpenGate {
        #[command(flatten)]
        agent: AgentArgs,
        #[command(flatten)]
        server: replay::ServerArg,
    },
    /// Show how old a backup the agent's journal can bring forward, or prune it up to a backup
    Journal(journal::Args),
    /// Delete old sends that have ended, with their proofs, and old receipts. Their keys stay used
    Prune {
        #[command(flatten)]
        database: DatabaseArgs,

        /// How many days of history to keep
        #[arg(long, value_name = "DAYS")]
        keep_days: u32,
    },
}

#[derive(clap::Args)]
struct AgentArgs {
    /// The agent's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,

    /// A file with the connection string of the agent's login
    #[arg(long, value_name = "FILE")]
    url_file: PathBuf,

    /// Require TLS, and trust only the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

impl AgentArgs {
    /// `makes_steps` is false for the owner's commands. What they write can be written again, so they
    /// need no second copy.
    fn load(&self, makes_steps: bool) -> Result<Agent> {
        let database = read_url_file(&self.url_file, self.ca_file.clone())?;
        let config = Config::load(&self.config)?;
        let connector = PostgresConnector::new(database)
            .with_second_copy(makes_steps && config.needs_standby());
        let mut files = vec![("config", &*self.config), ("url-file", &*self.url_file)];
        files.extend(self.ca_file.as_deref().map(|it| ("ca-file", it)));
        Agent::new(config, connector, "postgres", &files)
    }
}

#[derive(clap::Args)]
struct DatabaseArgs {
    /// The connection string of the database's owner, such as postgresql://owner@host/bank. The
    /// password may be in PGPASSWORD
    #[arg(long, env = "TIDEWATER_DATABASE", hide_env_values = true, value_name = "URL")]
    database: String,

    /// Require TLS, and trust only the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

impl DatabaseArgs {
    fn parse(&self) -> Result<Database> {
        let database = Database::new(&self.database)?;
        Ok(match &self.ca_file {
            Some(file) => database.with_ca_file(file)?,
            None => database,
        })
    }
}

/// The database whose connection string is in `url_file`.
pub fn read_url_file(url_file: &Path, ca_file: Option<PathBuf>) -> Result<Database> {
    let url = std::fs::read_to_string(url_file);
    let url = url.with_context(|| format!("cannot read {}", url_file.display()))?;
    DatabaseArgs { database: url.trim().into(), ca_file }.parse()
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    block_on(async {
        match args.subcommand {
            Subcommand::Install {
                database,
                example_ledger,
                confine_apps,
                role_prefix,
                checked,
            } => {
                let database = database.parse()?;
                let options = InstallOptions {
                    role_prefix: role_prefix.as_deref(),
                    example_ledger,
                    confine_apps,
                    is_checked: checked,
                };
                let Installation {
                    previous_version: found, role_prefix, role_without_stats, ..
                } = tidewater_postgres::install(&database, options).await?;
                if let Some(role) = role_without_stats {
                    tracing::warn!(
                        "a standby counts as the second copy only after an administrator has run: \
                         GRANT pg_read_all_stats TO {role}"
                    );
                }
                let verb = if found == SCHEMA_VERSION { "Found" } else { "Installed" };
                out.result(
                    &json!({ "previous_version": found, "version": SCHEMA_VERSION }),
                    format_args!(
                        "{verb} schema version {SCHEMA_VERSION} in {database}.\n\
                         Grant {role_prefix}_agent to the agent's login, and {role_prefix}_app to \
                         the applications'."
                    ),
                )?;
            }
            Subcommand::Agent(agent) => agent.load(true)?.run().await?,
            Subcommand::Replay { agent, replay } => {
                replay::run(agent.load(false)?, replay, out).await?
            }
            Subcommand::OpenGate { agent, server } => {
                replay::open_gate(agent.load(false)?, server, out).await?;
            }
            Subcommand::Journal(args) => journal::run(args, out)?,
            Subcommand::Prune { database, keep_days } => {
                let keep = Duration::from_secs(u64::from(keep_days) * 24 * 60 * 60);
                let deleted = tidewater_postgres::prune(&database.parse()?, keep).await?;
                let text = format_args!("Deleted {deleted} sends, receipts and records.");
                out.result(&json!({ "deleted": deleted }), text)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}
