//! `tidewater evm`: sets up and runs an EVM chain that is a ledger.

mod action_text;
mod approve;
mod chain;
mod courier;
mod deploy;
mod key;
mod sealer;
mod show;
mod upgrade;

use std::process::ExitCode;

use tidewater_cli::Output;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subcommand: Subcommand,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Put a ledger's contracts on its chain
    Deploy(deploy::Args),
    /// Show a ledger's chain, contracts, tokens and sealers' accounts
    Show(show::Args),
    /// List the actions that wait for the chain's owner, as this command derives them from the chain
    Actions(approve::ListArgs),
    /// Vote for actions as the chain's owner, and wait until they are executed
    Approve(approve::Args),
    /// Give a deployed gateway this release's code, by the votes of the owner and the sealers
    Upgrade(upgrade::Args),
    /// Print the address of an account's key, and create the key if its file does not exist
    Key(key::Args),
    /// Run one sealer, with its courier
    Sealer(sealer::Args),
    /// Deliver other ledgers' messages to a chain, at your own expense
    Courier(courier::Args),
    /// Run a local chain that `up` has created
    Chain(chain::Args),
}

pub fn run(args: Args, out: Output) -> anyhow::Result<ExitCode> {
    match args.subcommand {
        Subcommand::Deploy(args) => deploy::run(args, out),
        Subcommand::Show(args) => show::run(args, out),
        Subcommand::Actions(args) => approve::list(args, out),
        Subcommand::Approve(args) => approve::run(args, out),
        Subcommand::Upgrade(args) => upgrade::run(&args, out),
        Subcommand::Key(args) => key::run(&args, out),
        Subcommand::Sealer(args) => sealer::run(&args),
        Subcommand::Courier(args) => courier::run(args),
        Subcommand::Chain(args) => chain::run(&args),
    }?;
    Ok(ExitCode::SUCCESS)
}
