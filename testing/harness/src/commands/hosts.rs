//! `tidewater-harness hosts`: plays a scenario on several machines.

use std::io::{Write, stderr};
use std::{fs, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use tidewater_cli::{Output, shutdown_signal};
use tokio::{runtime::Runtime, signal::unix::SignalKind};

use super::NetworkDirArg;
use crate::{bench::hosts, seed::Seed};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the network's directory, which every host then needs
    Prepare {
        /// The scenario
        scenario: PathBuf,
        /// A topology with the scenario's nodes. Its hosts that run nothing play the load
        topology: PathBuf,
        /// A file that places the scenario's databases and gateways on the topology's hosts
        #[arg(long, value_name = "FILE")]
        servers: Option<PathBuf>,
        /// Repeat the load and the faults of an earlier run [default: a new seed]
        #[arg(long)]
        seed: Option<Seed>,
        #[command(flatten)]
        dir: NetworkDirArg,
    },
    /// Play one host's part, write its results, and run on until interrupted
    Play {
        /// The host's name in the topology
        host: String,
        /// When the first phase begins, in seconds of Unix time. Use the same on every host
        #[arg(long, value_name = "TIME")]
        start_at: u32,
        #[command(flatten)]
        dir: NetworkDirArg,
    },
    /// Once every load has finished, read one host's ledgers for the audit, and add them to its results
    Survey {
        /// The host's name in the topology
        host: String,
        #[command(flatten)]
        dir: NetworkDirArg,
    },
    /// Audit and report on every host's files in the directory's `results`. Ledgers that no host has
    /// surveyed must still be running
    Judge {
        /// A host that was meant to fail, and whose `play` was then started again
        #[arg(long, value_name = "HOST")]
        interrupted: Vec<String>,
        #[command(flatten)]
        dir: NetworkDirArg,
    },
}

pub fn run(command: Command, out: Output) -> Result<ExitCode> {
    match command {
        Command::Prepare { scenario, topology, servers, seed, dir } => {
            let text = fs::read_to_string(&scenario)
                .with_context(|| format!("cannot read {}", scenario.display()))?;
            let seed = seed.unwrap_or_else(Seed::fresh);
            let plan = hosts::prepare(text, &topology, servers.as_deref(), seed, &dir.dir)?;
            let next = format!("Copy {} to each host, and run `hosts play`.", dir.dir.display());
            let hosts = serde_json::json!({ "seed": plan.seed, "servers": plan.servers, "loads": plan.loads });
            out.result(&hosts, format!("The seed is {seed}. {next}"))?;
        }
        Command::Play { host, start_at, dir } => {
            let (dir, binaries, runtime) =
                (dir.open()?, super::bench::binaries()?, Runtime::new()?);
            let say = |line: &str| drop(writeln!(stderr(), "{line}"));
            let played = runtime.block_on(async {
                let interrupted =
                    shutdown_signal([SignalKind::interrupt(), SignalKind::terminate()])?;
                let start_us = u64::from(start_at) * 1_000_000;
                tokio::select! {
                    biased;
                    () = interrupted => Ok(()),
                    Err(error) = hosts::play(&dir, &host, &binaries, start_us, &say) => Err(error),
                }
            });
            runtime.shutdown_background();
            played?;
        }
        Command::Survey { host, dir } => {
            let ledgers = Runtime::new()?.block_on(hosts::survey(&dir.open()?, &host))?;
            let text = format!("{host} has read its {} ledgers.", ledgers.len());
            out.result(&serde_json::json!({ "ledgers": ledgers }), text)?;
        }
        Command::Judge { interrupted, dir } => {
            let report = Runtime::new()?.block_on(hosts::judge(&dir.open()?, &interrupted))?;
            out.result(&report, &report)?;
            if !report.passed {
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
