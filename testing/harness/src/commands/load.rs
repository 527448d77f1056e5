//! `tidewater load`: plays a scenario's traffic against a running network, and records it.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_aggregator::discover;
use tidewater_cli::Output;

use super::NetworkDirArg;
use crate::load::{NextNonces, Options, Played, Share, play_share, unix_us};
use crate::seed::Seed;
use crate::stats::{Latency, LoadTimeline};

const RUN_UP: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(
    after_help = "Only the file's traffic and phases are played: not its faults or expectations.
For example, on the first of three machines:
  tidewater load testing/scenarios/steady.toml --seed 7 --share 0 --of 3 --record load-0.record"
)]
pub struct Args {
    /// The scenario file
    file: PathBuf,

    /// The file in which to record every request and response, for `tidewater audit`
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,

    /// The random seed. Use the same on every machine, so that the same lanes are busy [default: a
    /// new seed]
    #[arg(long)]
    seed: Option<Seed>,

    /// This machine's share of the traffic and of the senders, numbered from 0
    #[arg(long, default_value_t = 0)]
    share: u32,

    /// The number of machines that share the traffic
    #[arg(long, default_value_t = 1)]
    of: u32,

    /// When the first phase begins, in seconds of Unix time [default: at once]
    #[arg(long, value_name = "TIME")]
    start_at: Option<u32>,

    #[command(flatten)]
    dir: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    tidewater_cli::block_on_threads(4, play(args, out))
}

async fn play(args: Args, out: Output) -> Result<ExitCode> {
    let (scenario, dir) = (super::bench::read(&args.file)?, args.dir.open()?);
    discover(dir.network(), dir.dialer()).await;
    let dir = dir.latest();
    let nonces = NextNonces::read(&dir).await?;
    let (seed, now_us) = (args.seed.unwrap_or_else(Seed::fresh), unix_us());
    let wait = args.start_at.map_or(Some(RUN_UP), |time| {
        Duration::from_secs(time.into()).checked_sub(Duration::from_micros(now_us))
    });
    let start = Instant::now() + wait.context("--start-at has passed")?;
    let share = Share { index: args.share, of: args.of };
    let options = Options { seed, share, record: true };
    let Played { is_at_rest: complete, progress, lateness, record, .. } =
        play_share(&dir, &scenario, options, start..start, nonces).await?;
    if let Some(path) = &args.record {
        record.save(path).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let latency =
        Latency::of(record.journeys(&[]), &LoadTimeline::of(std::slice::from_ref(&record)));
    let ending =
        if complete { "The network has come to rest" } else { "The network is NOT at rest" };
    let text = format!("{latency}\nSeed {seed}: {progress}. {ending}.");
    let result = json!({
        "complete": complete, "seed": seed, "load": progress, "load_lateness": lateness, "latency": latency,
    });
    out.result(&result, text)?;
    Ok(if complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
