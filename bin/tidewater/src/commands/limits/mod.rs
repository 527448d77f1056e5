//! `tidewater limits`: shows each ledger's caps and budgets, and lets its governors change them
//! (docs/limits.md).

mod order;
mod show;

use std::process::ExitCode;

use anyhow::Result;
use tidewater_cli::Output;
use tidewater_net::Network;
use tidewater_protocol::{AccountAddress, Budget, LimitChange, Share};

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
        ledger: Option<String>,
    },
    /// As governors, set the cap of one asset
    Set {
        #[command(flatten)]
        target: Target,
        /// The asset's name or number [default: the network's first asset]
        #[arg(long, default_value = "0", hide_default_value = true)]
        asset: String,
        /// The cap on the position, which is the value credited from the source minus the value
        /// sent to it. It is written like 50000.00
        #[arg(long, value_name = "AMOUNT")]
        cap: String,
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
        sponsor: String,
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
        /// The asset's name or number [default: the network's first asset]
        #[arg(long, default_value = "0", hide_default_value = true)]
        asset: String,
        /// The account's address on the lane's destination
        #[arg(long, value_name = "ADDRESS")]
        to: AccountAddress,
        /// The amount, like 12.50
        #[arg(long)]
        amount: String,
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
    lane: String,
    /// Write the order to this new file, for other governors to approve
    #[arg(long, value_name = "FILE")]
    order: Option<std::path::PathBuf>,
    #[command(flatten)]
    signing: SigningArgs,
}

pub fn run(Args { subcommand, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    let create = |target, change: &dyn Fn(&Network) -> Result<LimitChange>| {
        order::create(target, change, &dir_arg, out)
    };
    match subcommand.unwrap_or(Subcommand::Show { ledger: None }) {
        Subcommand::Show { ledger } => show::limits(ledger.as_deref(), &dir_arg, out),
        Subcommand::Set { target, asset, cap } => create(target, &|network| {
            let asset = network.register().parse_asset(&asset)?;
            Ok(LimitChange::SetCap { asset, cap: network.register().parse_amount(asset, &cap)? })
        }),
        Subcommand::Budget { target, bytes_per_s, fuel_per_s } => {
            create(target, &|_| Ok(LimitChange::SetBudget(Budget { bytes_per_s, fuel_per_s })))
        }
        Subcommand::Share { sponsor, weight, quota, order, signing } => {
            let ledger = sponsor.split('/').next().unwrap_or_default();
            create(Target { lane: format!("{ledger}/{ledger}"), order, signing }, &|network| {
                let sponsor = Address::parse(&sponsor, network)?.account.0;
                Ok(LimitChange::SetShares { shares: vec![Share { sponsor, weight, quota }] })
            })
        }
        Subcommand::Pause(target) => create(target, &|_| Ok(LimitChange::Pause)),
        Subcommand::Resume(target) => create(target, &|_| Ok(LimitChange::Resume)),
        Subcommand::PayOut { target, asset, to, amount } => create(target, &|network| {
            let (asset, amount) = network.register().parse_payment(&asset, &amount)?;
            Ok(LimitChange::PayOut { asset, to, amount })
        }),
        Subcommand::Approve { file, signing } => order::approve(&file, &signing, &dir_arg, out),
    }?;
    Ok(ExitCode::SUCCESS)
}
