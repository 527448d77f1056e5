//! `tidewater bench`, `load` and `audit`: forwards the command line to the `tidewater-harness` binary.
//!
//! The harness replaces this process, so signals and the exit code reach the caller unchanged.

use std::env;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::{Result, bail};

#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Args {
    /// The arguments for tidewater-harness
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

impl Args {
    /// Whether `--json` is among the forwarded arguments, where the parser does not look for it.
    pub fn has_json_flag(&self) -> bool {
        self.arguments.iter().any(|argument| argument == "--json")
    }
}

/// Runs `TIDEWATER_HARNESS`, or else the harness beside this binary. Its honest nodes will run this binary.
pub fn run() -> Result<ExitCode> {
    let binary = env::current_exe()?;
    let harness = env::var_os("TIDEWATER_HARNESS")
        .map_or_else(|| binary.with_file_name("tidewater-harness"), PathBuf::from);
    let error =
        Command::new(&harness).args(env::args_os().skip(1)).env("TIDEWATER_BIN", binary).exec();
    bail!(
        "cannot run {}: {error}. This command is part of the test harness, which is a separate \
         binary. Build both with `cargo build --release`, or set TIDEWATER_HARNESS to its path",
        harness.display()
    )
}
