//! The `tidewater` command: every role, and every tool for the people who use and run them.
//!
//! Results go to standard output and everything else to standard error. The exit code is 0 only if
//! the command did what was asked. No protocol logic lives here.

mod address;
mod change;
mod commands;
mod contents;
mod deadline;
mod fate;
mod gateway;
mod lanes;
mod ledgers;
mod online;
mod output;
mod place;
mod process;
mod sender;
mod subject;
mod table;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;
use crate::output::Output;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Carries messages between ledgers, on proofs that each destination checks by itself.
#[derive(Parser)]
#[command(name = "tidewater", version, after_help = "Begin with `tidewater up`.")]
struct Cli {
    /// Print the result as JSON on standard output, and logs as JSON on standard error
    #[arg(long, global = true, display_order = 100)]
    json: bool,

    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    let out = Output::new(cli.json);
    process::log_to_stderr(cli.json);
    process::raise_open_file_limit();
    cli.command.run(out).unwrap_or_else(|error| {
        out.failure(&error);
        ExitCode::FAILURE
    })
}
