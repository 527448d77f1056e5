//! The `tidewater` command: the node roles, and the commands for users and operators.
//!
//! It contains no protocol logic, no attacker and no test code. It is a library so that the
//! end-to-end tests can build the same program for themselves.

mod address;
mod commands;
mod committee_change;
mod connection;
mod consent;
mod deadline;
mod era_recovery;
mod evm_ledger;
mod governance;
mod host_ledgers;
mod http_listener;
mod lane_tables;
mod last_words;
mod message_outcome;
mod message_text;
mod names;
mod network_dir;
mod output_file;
mod past_committees;
mod placement;
mod query_target;
mod register_change;
mod revision_file;
mod sender;
mod signing_keys;
mod table;
mod undecided;

use std::process::ExitCode;

use clap::Parser;
use tidewater_cli::Output;

use crate::commands::Command;
use crate::undecided::Undecided;

/// Relays messages between ledgers, with proofs that each destination verifies for itself.
#[derive(Parser)]
#[command(name = "tidewater", version, after_help = "To get started, run `tidewater up`.")]
struct Cli {
    #[command(flatten)]
    out: Output,

    #[command(subcommand)]
    command: Command,
}

/// Runs the command that the process's arguments name.
pub fn main() -> ExitCode {
    let Cli { mut out, command } = Cli::parse();
    if let Command::Bench(args) | Command::Load(args) | Command::Audit(args) = &command {
        out.json |= args.has_json_flag();
    }
    let run = || connection::repeat_for_newcomer(|| Cli::parse().command.run(out));
    tidewater_cli::run_command(out, || match run().map_err(last_words::add_to) {
        Err(error) if error.is::<Undecided>() => {
            out.failure(&error);
            Ok(ExitCode::from(Undecided::EXIT_CODE))
        }
        ended => ended,
    })
}
