//! `tidewater limits`: shows each ledger's caps and budgets, and lets its governors change them
//! (docs/limits.md).

mod order;
mod show;

use std::process::ExitCode;

use anyhow::Result;
use tidewater_cli::Output;
use tidewater_protocol::{AccountAddress, AssetId, Budget, Lane, LedgerId, LimitChange, Share};

use self::order::SigningArgs;
use crate::address::Address;
use crate::network_dir::NetworkDirArg;

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    #[command(subcommand)]
    subcommand: Option<Subcommand>,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

const HELP: &str = "A lane is written SOURCE/DESTINATION, and only its destination's governors give \
orders about it. Give --key once for each governor who is present. If that is too few, add \
--order FILE, and pass the file on to the next, who runs `tidewater limits approve FILE --key KEY`.";

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Show positions, caps, suspense accounts and budgets. This is the default
    Show {
        /// Show only the lanes into this ledger
        ledger: Option<u16>,
    },
    /// As governors, set the cap of one asset
    Set {
        #[command(flatten)]
        target: Target,
        /// The asset's number
        #[arg(long, default_value = "0")]
        asset: AssetId,
        /// The cap on the position, which is the value credited from the source minus the value
        /// sent to it
        #[arg(long, value_name = "AMOUNT")]
        cap: u128,
    },
    /// As governors, set the rate that a ledger accepts from a source. The lane N/N sets it for the
    /// ledger's own users
    Budget {
        #[command(flatten)]
        target: Target,
        /// Bytes of message cost a second
        #[arg(long, value_name = "BYTES")]
        bytes_per_s: u64,
        /// Fuel a second
        #[arg(long, value_name = "FUEL")]
        fuel_per_s: u64,
    },
    /// As governors, set the weight and state quota of a sponsor: a genesis account and the
    /// accounts that it opens
    Share {
        /// The genesis account, as LEDGER/NUMBER
        sponsor: Address,
        /// The sponsor's weight when a budget is contended. Every sponsor starts with 1
        #[arg(long)]
        weight: u16,
        /// The sponsor's state quota, of which each account uses 512 bytes. 0 selects the default
        /// quota
        #[arg(long, value_name = "BYTES")]
        quota: u64,
        /// Write the order to this new file, for other governors to approve
        #[arg(long, value_name = "FILE")]
        order: Option<std::path::PathBuf>,
        #[command(flatten)]
        signing: SigningArgs,
    },
    /// As governors, stop applying a lane's messages
    Pause(Target),
    /// As governors, resume a paused lane
    Resume(Target),
    /// As governors, pay an account from a lane's suspense account, which holds refunds that
    /// exceeded the cap
    PayOut {
        #[command(flatten)]
        target: Target,
        /// The asset's number
        #[arg(long, default_value = "0")]
        asset: AssetId,
        /// The account's number, on the lane's destination
        #[arg(long, value_name = "NUMBER")]
        to: AccountAddress,
        /// The amount, in the asset's smallest unit
        #[arg(long)]
        amount: u128,
    },
    /// As a governor, add your signature to another governor's order
    Approve {
        /// The file that `--order` wrote
        file: std::path::PathBuf,
        #[command(flatten)]
        signing: SigningArgs,
    },
}

#[derive(clap::Args)]
struct Target {
    /// The lane, as SOURCE/DESTINATION
    #[arg(value_parser = lane)]
    lane: Lane,
    /// Write the order to this new file, for other governors to approve
    #[arg(long, value_name = "FILE")]
    order: Option<std::path::PathBuf>,
    #[command(flatten)]
    signing: SigningArgs,
}

fn lane(text: &str) -> Result<Lane, &'static str> {
    let ends = text.split_once('/').and_then(|(a, b)| a.parse().ok().zip(b.parse().ok()));
    ends.map(|(a, b)| Lane { source: LedgerId(a), destination: LedgerId(b) })
        .ok_or("a lane is written SOURCE/DESTINATION, like 0/1")
}

pub fn run(Args { subcommand, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    let create = |target, change| order::create(target, change, &dir_arg, out);
    match subcommand.unwrap_or(Subcommand::Show { ledger: None }) {
        Subcommand::Show { ledger } => show::limits(ledger.map(LedgerId), &dir_arg, out),
        Subcommand::Set { target, asset, cap } => {
            create(target, LimitChange::SetCap { asset, cap })
        }
        Subcommand::Budget { target, bytes_per_s, fuel_per_s } => {
            create(target, LimitChange::SetBudget(Budget { bytes_per_s, fuel_per_s }))
        }
        Subcommand::Share { sponsor, weight, quota, order, signing } => {
            let lane = Lane { source: sponsor.ledger, destination: sponsor.ledger };
            let shares = vec![Share { sponsor: sponsor.account.0, weight, quota }];
            create(Target { lane, order, signing }, LimitChange::SetShares { shares })
        }
        Subcommand::Pause(target) => create(target, LimitChange::Pause),
        Subcommand::Resume(target) => create(target, LimitChange::Resume),
        Subcommand::PayOut { target, asset, to, amount } => {
            create(target, LimitChange::PayOut { asset, to, amount })
        }
        Subcommand::Approve { file, signing } => order::approve(&file, &signing, &dir_arg, out),
    }?;
    Ok(ExitCode::SUCCESS)
}
