//! The commands, one to a file. Each has its `Args` and a `run`.

mod attack;
mod completions;

use std::process::ExitCode;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Play a Byzantine node, as `bench` does
    #[command(hide = true)]
    Attack(attack::Args),
    /// Print a script that completes these commands in your shell
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<ExitCode> {
        match self {
            Self::Attack(args) => attack::run(args, out),
            Self::Completions(args) => completions::run(args, out),
        }
    }
}
