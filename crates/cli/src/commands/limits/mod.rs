//! `tidewater limits`: what each ledger has at stake with the others, and its governors' orders.

mod order;
mod show;

use std::process::ExitCode;

use anyhow::Result;
use tidewater_proof::{Lane, LedgerId, LimitChange};

use self::order::Signing;
use crate::output::Output;
use crate::place::Place;

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    #[command(subcommand)]
    task: Option<Task>,

    #[command(flatten)]
    place: Place,
}

const HELP: &str = "A lane is written SOURCE/DESTINATION, and only its destination's governors give \
orders about it. Give --key once for each governor who is present. If that is too few, add \
--order FILE, and pass the file on to the next, who runs `tidewater limits approve FILE --key KEY`.";

#[derive(clap::Subcommand)]
enum Task {
    /// Show positions, caps and suspense accounts. This is the default
    Show {
        /// Only those of this destination
        ledger: Option<u16>,
    },
    /// As governors, set the cap of one asset
    Set {
        #[command(flatten)]
        target: Target,
        /// Which asset
        #[arg(long, default_value_t = 0)]
        asset: u16,
        /// The highest position: credits from the source, less what was sent to it
        #[arg(long, value_name = "AMOUNT")]
        cap: u128,
    },
    /// As governors, stop applying a lane's messages
    Pause(Target),
    /// As governors, end a pause
    Resume(Target),
    /// As governors, credit an account from a lane's suspense account, where refunds over the cap go
    PayOut {
        #[command(flatten)]
        target: Target,
        /// Which asset
        #[arg(long, default_value_t = 0)]
        asset: u16,
        /// The account's number, on the lane's destination
        #[arg(long, value_name = "NUMBER")]
        to: u64,
        /// How much
        #[arg(long)]
        amount: u64,
    },
    /// As a governor, add your signature to an order that another has begun
    Approve {
        /// The file that `--order` made
        file: std::path::PathBuf,
        #[command(flatten)]
        signing: Signing,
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
    signing: Signing,
}

fn lane(text: &str) -> Result<Lane, &'static str> {
    let ends = text.split_once('/').and_then(|(a, b)| a.parse().ok().zip(b.parse().ok()));
    let ends = ends.filter(|(source, destination)| source != destination);
    ends.map(|(a, b)| Lane { source: LedgerId(a), destination: LedgerId(b) })
        .ok_or("a lane is written SOURCE/DESTINATION, like 0/1")
}

pub fn run(Args { task, place }: Args, out: Output) -> Result<ExitCode> {
    let give = |target, change| order::give(target, change, &place, out);
    match task.unwrap_or(Task::Show { ledger: None }) {
        Task::Show { ledger } => show::limits(ledger.map(LedgerId), &place, out),
        Task::Set { target, asset, cap } => give(target, LimitChange::SetCap { asset, cap }),
        Task::Pause(target) => give(target, LimitChange::Pause),
        Task::Resume(target) => give(target, LimitChange::Resume),
        Task::PayOut { target, asset, to, amount } => {
            give(target, LimitChange::PayOut { asset, to, amount })
        }
        Task::Approve { file, signing } => order::approve(&file, &signing, &place, out),
    }?;
    Ok(ExitCode::SUCCESS)
}
