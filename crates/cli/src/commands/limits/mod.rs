//! `tidewater limits`: what each ledger has at stake with the others, and its governors' orders.

mod order;
mod show;

use std::ops::Range;
use std::process::ExitCode;

use anyhow::Result;
use tidewater_proof::{Lane, LedgerId, LimitChange, Sequence};

use self::order::{Setting, Signing};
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
    /// Show positions, caps and rate limits. This is the default
    Show {
        /// Only those of this destination
        ledger: Option<u16>,
    },
    /// List a lane's held transfers
    Held {
        /// The lane, as SOURCE/DESTINATION
        #[arg(value_parser = lane)]
        lane: Lane,
    },
    /// As governors, set the cap or the rate limit of one asset
    Set {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        setting: Setting,
    },
    /// As governors, stop applying a lane's messages and releasing its held transfers
    Pause(Target),
    /// As governors, end a pause
    Resume(Target),
    /// As governors, return held transfers to their senders. Held refunds stay held
    Cancel(Selection),
    /// As governors, drop held transfers and refunds that are forged. Nothing is returned
    Discard(Selection),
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

#[derive(clap::Args)]
struct Selection {
    #[command(flatten)]
    target: Target,
    /// One sequence number, or FIRST..LAST, which includes both ends
    #[arg(value_parser = sequences)]
    sequences: Range<Sequence>,
}

fn lane(text: &str) -> Result<Lane, &'static str> {
    let ends = text.split_once('/').and_then(|(a, b)| a.parse().ok().zip(b.parse().ok()));
    let ends = ends.filter(|(source, destination)| source != destination);
    ends.map(|(a, b)| Lane { source: LedgerId(a), destination: LedgerId(b) })
        .ok_or("a lane is written SOURCE/DESTINATION, like 0/1")
}

fn sequences(text: &str) -> Result<Range<Sequence>, &'static str> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    let ends = first.parse::<u64>().ok().zip(last.parse::<u64>().ok());
    let ends = ends.filter(|(first, last)| first <= last);
    ends.map(|(first, last)| Sequence(first)..Sequence(last.saturating_add(1)))
        .ok_or("expected a sequence number like 17, or a range like 17..20")
}

pub fn run(Args { task, place }: Args, out: Output) -> Result<ExitCode> {
    let give = |target, change: LimitChange| order::give(target, |_| Ok(change), &place, out);
    match task.unwrap_or(Task::Show { ledger: None }) {
        Task::Show { ledger } => show::limits(ledger.map(LedgerId), &place, out),
        Task::Held { lane } => show::held(lane, &place, out),
        Task::Set { target, setting } => {
            order::give(target, |now| setting.change(now), &place, out)
        }
        Task::Pause(target) => give(target, LimitChange::Pause),
        Task::Resume(target) => give(target, LimitChange::Resume),
        Task::Cancel(it) => give(it.target, LimitChange::Cancel(it.sequences)),
        Task::Discard(it) => give(it.target, LimitChange::Discard(it.sequences)),
        Task::Approve { file, signing } => order::approve(&file, &signing, &place, out),
    }?;
    Ok(ExitCode::SUCCESS)
}
