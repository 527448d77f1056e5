//! `tidewater limits`: shows each ledger's caps and budgets, and lets its governors change them
//! (docs/operating/limits.md).

mod claims;
mod close;
mod closed_claim;
mod open;
mod order;
mod order_file;
mod show;

pub use order::describe_deadline;

use std::{path::Path, process::ExitCode};

use anyhow::{Result, ensure};
use tidewater_cli::Output;
use tidewater_governance::plan_pay_out;
use tidewater_ledger_client::Client;
use tidewater_net::Network;
use tidewater_protocol::{Budget, Lane, LimitChange, QUEUE_BYTES, Share};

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
orders about it, except for `queue`. Give --key once for each governor who is present. If that is too few, add \
--order FILE, and pass the file on to the next, who reads it with `tidewater limits show FILE` \
and signs it with `tidewater limits approve FILE --key KEY`.";

#[derive(clap::Subcommand)]
enum Subcommand {
    /// Show positions, caps, suspense accounts and budgets. This is the default
    Show {
        /// Show only the lanes into this ledger, or show what the order in this file says
        #[arg(value_name = "LEDGER|FILE")]
        ledger: Option<String>,
    },
    /// List the claims on a lane's suspense accounts: the refunds that could not be credited
    Claims {
        /// The lane, as SOURCE/DESTINATION
        lane: String,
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
    /// As the governors of a lane's source, set how much of its disk the lane's backlog may take. The
    /// lane N/N sets it for every lane that has no share of its own
    #[command(mut_arg("keys", |it| it.help("The key of one of the source's governors. Repeat it for several")))]
    Queue {
        #[command(flatten)]
        target: Target,
        /// Bytes of message cost, at least 1048576
        #[arg(long, value_parser = clap::value_parser!(u64).range(QUEUE_BYTES))]
        bytes: u64,
    },
    /// As governors, choose what a lane's source does while its destination is out
    Window {
        #[command(flatten)]
        target: Target,
        /// `false`: it queues messages, as it does at first. `true`: senders wait at the lane's window,
        /// so that whatever is final is applied within seconds of the outage's end
        #[arg(long, action = clap::ArgAction::Set, required = true)]
        always_binds: bool,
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
    /// As governors, set the caps of many lanes into your ledger and resume them, with one order
    Open(open::OpenArgs),
    /// As governors, close both lanes with a ledger that is dead or captured. Your transfers to it that
    /// have no outcome become claims. This cannot be undone
    Close {
        #[command(flatten)]
        target: Target,
        /// The number of your first message to it that becomes a claim, if it is a transfer that was
        /// not refused [default: the first whose outcome is missing or in doubt]
        #[arg(long, value_name = "NUMBER")]
        from: Option<u64>,
    },
    /// As governors, pay one claim from a lane's suspense account. A claim is paid at most once
    PayOut {
        #[command(flatten)]
        target: Target,
        /// The claim's number, which `tidewater limits claims` lists
        #[arg(long, value_name = "NUMBER")]
        claim: u64,
        /// The account to pay, on the lane's destination. One that an earlier release's restore has lost is paid only its
        /// debt, and the rest becomes a new claim [default: the claim's own]
        #[arg(long, value_name = "ADDRESS")]
        to: Option<String>,
        /// For the sum that an earlier release left: the part to pay. The rest becomes a new claim
        #[arg(long)]
        amount: Option<String>,
    },
    /// As governors, drop claims without paying them, such as forged ones. This cannot be undone
    Dismiss {
        #[command(flatten)]
        target: Target,
        /// The claim's number
        #[arg(long, value_name = "NUMBER")]
        claim: u64,
        /// Also dismiss every later claim up to and including this one
        #[arg(long, value_name = "NUMBER")]
        through: Option<u64>,
    },
    /// As a governor, add your signature to another governor's order
    #[command(mut_arg("valid_for", |it| it.hide(true).conflicts_with("file")))]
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

impl Target {
    /// The target of an order that the lane's source gives, which is numbered on the reverse lane.
    fn reversed(self) -> Self {
        Self { lane: Vec::from_iter(self.lane.rsplit('/')).join("/"), ..self }
    }
}

pub fn run(Args { subcommand, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    let create = |target, change: &dyn Fn(&Network) -> Result<LimitChange>| {
        order::create(target, async |network, _, _| change(network), &dir_arg, out)
    };
    match subcommand.unwrap_or(Subcommand::Show { ledger: None }) {
        // A ledger's name has no dot and no slash.
        Subcommand::Show { ledger: Some(file) }
            if file.contains(['.', '/']) || Path::new(&file).is_file() =>
        {
            order::show(file.as_ref(), &dir_arg, out)
        }
        Subcommand::Claims { lane } => claims::list(&lane, &dir_arg, out),
        Subcommand::Show { ledger } => show::limits(ledger.as_deref(), &dir_arg, out),
        Subcommand::Set { target, asset, cap } => create(target, &|network| {
            let asset = network.register().parse_asset(&asset)?;
            Ok(LimitChange::SetCap { asset, cap: network.register().parse_amount(asset, &cap)? })
        }),
        Subcommand::Budget { target, bytes_per_s, fuel_per_s } => {
            create(target, &|_| Ok(LimitChange::SetBudget(Budget { bytes_per_s, fuel_per_s })))
        }
        Subcommand::Queue { target, bytes } => {
            create(target.reversed(), &|_| Ok(LimitChange::SetQueue { bytes }))
        }
        Subcommand::Window { target, always_binds } => {
            create(target, &|_| Ok(LimitChange::SetWindow { always_binds }))
        }
        Subcommand::Share { sponsor, weight, quota, order, signing } => {
            let ledger = sponsor.split('/').next().unwrap_or_default();
            create(Target { lane: format!("{ledger}/{ledger}"), order, signing }, &|network| {
                let sponsor = Address::parse(&sponsor, network)?.account.0;
                Ok(LimitChange::SetShares { shares: vec![Share { sponsor, weight, quota }] })
            })
        }
        Subcommand::Open(args) => open::run(args, &dir_arg, out),
        Subcommand::Close { target, from } => close::run(target, from, &dir_arg, out),
        Subcommand::Pause(target) => create(target, &|_| Ok(LimitChange::Pause)),
        Subcommand::Resume(target) => create(target, &|_| Ok(LimitChange::Resume)),
        Subcommand::PayOut { target, claim, to, amount } => {
            let timeout = target.signing.wait.timeout;
            let change = async |network: &Network, client: &Client, lane: Lane| {
                let to = to.map(|it| crate::evm_ledger::address_on(network, lane.destination, &it));
                let to = to.transpose()?;
                let found = claims::find(client, lane, claim, timeout).await?;
                let to = to.unwrap_or(found.account);
                ensure!(!to.is_empty(), "claim {claim} has no account: name one with --to");
                let part = amount.map(|it| network.register().parse_amount(found.asset, &it));
                let debt =
                    claims::lost_debt(network, client, lane.destination, &to, found.asset, timeout)
                        .await?;
                plan_pay_out(claim, &found, to, part.transpose()?, debt)
            };
            order::create(target, change, &dir_arg, out)
        }
        Subcommand::Dismiss { target, claim, through } => {
            let (timeout, last) = (target.signing.wait.timeout, through.unwrap_or(claim));
            let change = async |_: &Network, client: &Client, lane| {
                ensure!(claim <= last, "--through must not be below --claim");
                claims::find(client, lane, last, timeout).await?;
                Ok(LimitChange::Dismiss { claims: claim..last.saturating_add(1) })
            };
            order::create(target, change, &dir_arg, out)
        }
        Subcommand::Approve { file, signing } => order::approve(&file, &signing, &dir_arg, out),
    }?;
    Ok(ExitCode::SUCCESS)
}
