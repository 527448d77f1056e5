//! `tidewater ledger`: creates a ledger that is to join, which may succeed one that has ended.

mod books;
mod candidate;
mod check;
mod copy;
mod ended_peers;
mod opening;
mod report;
mod succeed;
mod succession_file;

use std::process::ExitCode;

use anyhow::Result;
use tidewater_cli::Output;

use crate::connection::with_client;
use crate::network_dir::NetworkDirArg;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subcommand: Subcommand,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Create a new ledger's keys and configuration, and the public file for `committee
    /// propose --add-ledger`
    Candidate(Box<candidate::CandidateArgs>),
    /// Compute the opening balances for the successor of a ledger that has lost every current copy
    Succeed(Box<succeed::Args>),
    /// As a peer's governor, compare a succession's file with your own ledger's records
    Check(check::Args),
    /// Give the database of a successor its opening balances
    Post(opening::PostArgs),
}

pub fn run(Args { subcommand, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    match subcommand {
        Subcommand::Candidate(args) => {
            with_client(&dir_arg, async |dir, _| candidate::run(*args, dir, out).await)
        }
        Subcommand::Succeed(args) => {
            let caller = dir_arg.for_governor(args.key.as_ref());
            with_client(&caller, async |dir, _| succeed::run(*args, dir, out).await)
        }
        Subcommand::Check(args) => {
            let caller = dir_arg.for_governor(args.key.as_ref());
            with_client(&caller, async |dir, client| check::run(args, dir, client, out).await)
        }
        Subcommand::Post(args) => opening::post(args, out),
    }
}
