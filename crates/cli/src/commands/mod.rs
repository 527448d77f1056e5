//! The commands, one to a file. Each has its `Args` and a `run`.

mod completions;

use std::process::ExitCode;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a script that completes these commands in your shell
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<ExitCode> {
        match self {
            Self::Completions(args) => completions::run(args, out),
        }
    }
}
