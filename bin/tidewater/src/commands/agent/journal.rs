//! `journal`: shows an agent's journal, and prunes it up to a backup that its owner names.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use indicatif::HumanDuration;
use serde::Serialize;
use tidewater_agent::{Config, JournalSummary, inspect_journal};
use tidewater_cli::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The agent's configuration file, as `tidewater init` writes it
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,

    /// Delete what a backup that has this step does not need. Read the step on the server that is backed
    /// up, before the backup begins. No older backup can be used afterwards
    #[arg(long, value_name = "STEP")]
    prune_to_backup: Option<u64>,
}

#[derive(Serialize)]
struct Report {
    newest_step: u64,
    #[serde(flatten)]
    summary: JournalSummary,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let (newest_step, summary) =
        inspect_journal(&Config::load(&args.config)?, args.prune_to_backup)?;
    let JournalSummary { bytes, first_step, reach_ms, gaps, full_in_s } = &summary;
    let mut lines = vec![
        format!("The journal ends at step {newest_step}."),
        "A backup has the step that its own server had when it began. A standby's may be earlier."
            .into(),
        format!(
            "It brings forward a backup that has step {} or a later one, which reaches back {}.",
            first_step.map_or(newest_step, |it| it - 1),
            HumanDuration(Duration::from_millis(*reach_ms))
        ),
        format!("It takes {:.1} MB.", *bytes as f64 / 1e6),
    ];
    lines.extend(full_in_s.map(|seconds| {
        format!(
            "Unless it is pruned, its disk is full in {}.",
            HumanDuration(Duration::from_secs(seconds))
        )
    }));
    lines.extend(gaps.iter().map(|it| format!("It lacks steps {} to {}.", it.start, it.end - 1)));
    out.result(&Report { newest_step, summary }, lines.join("\n"))
}
