//! `tidewater lanes`: how many messages each lane has carried, and how many wait.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;

use crate::lanes::{Lanes, Survey};
use crate::online::{IS_IT_UP, with_client};
use crate::output::Output;
use crate::place::Place;

/// Rates are measured over this long.
const SAMPLE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<ExitCode> {
    with_client(&args.place, async |site, client| {
        let before = Survey::take(site.network(), client).await;
        tokio::time::sleep(SAMPLE).await;
        let now = Survey::take(site.network(), client).await;
        ensure!(now.answering() > 0, "no ledger answers. {IS_IT_UP}");
        let lanes = Lanes::between(&before, &now);
        out.result(&lanes, format!("{}\n{}", lanes.list(), lanes.summary()))?;
        Ok(ExitCode::SUCCESS)
    })
}
