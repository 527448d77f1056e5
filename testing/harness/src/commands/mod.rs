//! The commands of `tidewater-harness`. `tidewater` forwards `bench`, `load` and `audit` to it.

mod attack;
mod audit;
mod bench;
mod capture;
mod hosts;
mod load;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;

use crate::faults::run_hostile_users;

/// Tests a Tidewater network with load, faults and attackers.
#[derive(Parser)]
#[command(name = "tidewater-harness", version)]
struct Cli {
    #[command(flatten)]
    out: Output,

    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Play a scenario on a new network, audit it, and report
    Bench(bench::Args),
    /// Play a scenario's traffic against a running network
    Load(load::Args),
    /// Check the records of `load` against the ledgers
    Audit(audit::Args),
    /// Play a scenario on several machines
    #[command(subcommand)]
    Hosts(hosts::Command),
    /// Run a Byzantine node, as `bench` does
    Attack(attack::Args),
    /// Run a ledger's hostile users, as `bench` does, with their plan and orders on standard input
    Abuse,
    /// Run a captured ledger, as `bench` does
    Capture(capture::Args),
}

/// Runs the command that the process's arguments name.
pub fn main() -> ExitCode {
    let Cli { out, command } = Cli::parse();
    tidewater_cli::run_command(out, || match command {
        Command::Bench(args) => bench::run(args, out),
        Command::Load(args) => load::run(args, out),
        Command::Audit(args) => audit::run(args, out),
        Command::Hosts(command) => hosts::run(command, out),
        Command::Attack(args) => attack::run(args, out),
        Command::Abuse => run_hostile_users().map(|()| ExitCode::SUCCESS),
        Command::Capture(args) => capture::run(args, out),
    })
}

#[derive(clap::Args)]
struct NetworkDirArg {
    /// The network's directory, which holds network.toml
    #[arg(long, env = "TIDEWATER_DIR", default_value = ".tidewater", display_order = 99)]
    dir: PathBuf,
}

impl NetworkDirArg {
    fn open(&self) -> anyhow::Result<NetworkDir> {
        Ok(NetworkDir::open(&self.dir)?)
    }
}
