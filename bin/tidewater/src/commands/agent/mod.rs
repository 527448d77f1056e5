//! `tidewater agent`: runs the agent of a ledger whose connector listens on a Unix socket. It exits
//! only on an error that the operator must mend. Its subcommands serve PostgreSQL ledgers too.

pub mod journal;
pub mod replay;

use std::path::{Path, PathBuf, absolute};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result};
use tidewater_agent::{Config, quoted};
use tidewater_cli::{Output, block_on};
use tidewater_connector::api::{Connector, socket};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    /// The agent's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE", required = true)]
    config: Option<PathBuf>,

    #[command(subcommand)]
    subcommand: Option<Subcommand>,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Bring an old copy of the store forward from the agent's journal
    Replay {
        #[command(flatten)]
        agent: ConfigArg,
        #[command(flatten)]
        replay: replay::Args,
    },
    /// Let applications send again after a replay
    OpenGate {
        #[command(flatten)]
        agent: ConfigArg,
        #[command(flatten)]
        server: replay::ServerArg,
    },
    /// Show how old a backup the agent's journal can bring forward, or prune it up to a backup
    Journal(journal::Args),
}

#[derive(clap::Args)]
struct ConfigArg {
    /// The agent's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

/// An agent's configuration and connector.
pub struct Agent {
    pub config: Config,
    pub connector: Arc<dyn Connector>,
    /// The owner's command that opens the gate, without its `--server`.
    open_gate_command: String,
}

impl Agent {
    /// The agent whose commands are those of `tidewater GROUP`, with these options that name files.
    pub fn new(
        config: Config,
        connector: impl Connector,
        group: &str,
        files: &[(&str, &Path)],
    ) -> Result<Self> {
        let mut options = String::new();
        for (option, file) in files {
            options += &format!(" --{option} {}", quoted(&absolute(file)?.to_string_lossy()));
        }
        let replay_command = Some(format!("tidewater {group} replay{options}"));
        Ok(Self {
            config: Config { replay_command, ..config },
            connector: Arc::new(connector),
            open_gate_command: format!("tidewater {group} open-gate{options}"),
        })
    }

    fn on_socket(file: &Path) -> Result<Self> {
        let config = Config::load(file)?;
        let socket = config.connector.clone().with_context(|| {
            format!("{} must give the connector's socket as `connector`", file.display())
        })?;
        Self::new(config, socket::connect(socket), "agent", &[("config", file)])
    }

    /// Runs the agent, until a failure.
    pub async fn run(self) -> Result<()> {
        match tidewater_agent::run(&self.config, self.connector).await? {}
    }
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    block_on(async {
        match args.subcommand {
            None => Agent::on_socket(&args.config.context("give --config")?)?.run().await?,
            Some(Subcommand::Replay { agent, replay }) => {
                replay::run(Agent::on_socket(&agent.config)?, replay, out).await?;
            }
            Some(Subcommand::OpenGate { agent, server }) => {
                replay::open_gate(Agent::on_socket(&agent.config)?, server, out).await?;
            }
            Some(Subcommand::Journal(args)) => journal::run(args, out)?,
        }
        Ok(ExitCode::SUCCESS)
    })
}
