//! `tidewater lanes`: how many messages each lane has carried, and how many wait.

use std::process::ExitCode;

use anyhow::ensure;

use crate::lanes::{answering, list, summary};
use crate::online::{IS_IT_UP, with_observer};
use crate::place::Place;
use tidewater_cli::Output;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<ExitCode> {
    with_observer(&args.place, async |_, observer| {
        let lanes = observer.lanes().await;
        ensure!(answering(&lanes) > 0, "no ledger answers. {IS_IT_UP}");
        out.result(&lanes, format!("{}\n{}", list(&lanes), summary(&lanes)))?;
        Ok(ExitCode::SUCCESS)
    })
}
