//! `tidewater audit`: compares the records of `tidewater load` with a running network.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_aggregator::discover;
use tidewater_cli::Output;
use tidewater_net::NodeName;

use super::NetworkDirArg;
use crate::audit::{Archive, RunContext, judge, replica_names, survey};
use crate::record::Record;
use crate::stats::{Latency, LoadTimeline, Timings};

#[derive(clap::Args)]
#[command(
    after_help = "The load must have stopped, and the replicas' retention must reach back to their first block.
For example: tidewater audit load-0.record load-1.record load-2.record"
)]
pub struct Args {
    /// Files that `tidewater load --record` wrote. With none, the ledgers are only compared with
    /// each other
    records: Vec<PathBuf>,

    // Finds messages that nobody sent. It gains nothing that could be measured. It is off because
    // any other sender's message then counts as one. Turn it on when the records are of all the
    // network's traffic. See journal/decisions/audit.md.
    /// The records contain every message ever sent, so any other message is a violation
    #[arg(long)]
    whole: bool,

    /// Replicas that are known to be down, like ledger/2/1
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    down: Vec<NodeName>,

    /// Nodes that are known to be Byzantine. They are not queried, and evidence may name them
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    byzantine: Vec<NodeName>,

    /// The honest replicas' timing files, like logs/ledger-2-1.timings, for the latency of each
    /// stage
    #[arg(long, value_name = "FILE", num_args = 1..)]
    timings: Vec<PathBuf>,

    #[command(flatten)]
    dir: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let dir = args.dir.open()?;
    tidewater_cli::block_on(async { Ok(discover(dir.network(), dir.dialer()).await) })?;
    let dir = dir.latest();
    let network = dir.network();
    let read = |path: &PathBuf| {
        let record =
            Record::load(path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(record.network == network.id(), "{} is of another network", path.display());
        Ok(record)
    };
    let mut records = args.records.iter().map(read).collect::<Result<Vec<_>>>()?;
    let names = args.timings.iter().map(|it| replica_of(it)).collect::<Result<Vec<_>>>()?;
    let text = |it: &PathBuf| {
        fs::read_to_string(it).with_context(|| format!("cannot read {}", it.display()))
    };
    let files = || names.iter().copied().zip(args.timings.iter().map(text));
    let on_its_clock =
        |it: &Record| Timings::by_ledger(network.ledgers().len(), files(), &it.clocks);
    let timed = records.iter().map(on_its_clock).collect::<Result<Vec<_>>>()?;
    let mut replicas = replica_names(network);
    replicas.retain(|name| !args.down.contains(name) && !args.byzantine.contains(name));
    let archive = Archive::new(&dir, dir.dialer().clone(), Default::default(), 0..0);
    let contents = tokio::runtime::Runtime::new()?.block_on(survey(archive, &replicas, false))?;
    records.iter_mut().for_each(|record| record.resolve(&contents));
    let byzantine = args.byzantine.into_iter().collect();
    let run_context = RunContext { byzantine, shared: !args.whole, ..Default::default() };
    let audit = judge(network, &records, &contents, &run_context);

    let journeys = records.iter().zip(&timed).flat_map(|(record, it)| record.journeys(&it.0));
    let latency = Latency::of(journeys, &LoadTimeline::of(&records));
    let violations = Vec::from_iter(audit.failures());
    let passed = violations.is_empty();
    // A stage begins on one clock and ends on another, and both may be off.
    let error_us = timed.iter().filter_map(|(_, error_us)| *error_us).max();
    let error_ms = error_us.map(|error_us| 2.0 * error_us as f64 / 1e3);
    let caveat = error_ms.map_or(String::new(), |error_ms| {
        format!("End to end is on one clock. Each stage may be off by {error_ms:.1} ms.\n")
    });
    let text = format!("{latency}{caveat}\n{audit}\n{}", violations.join("\n"));
    let result = json!({ "passed": passed, "violations": violations, "audit": audit, "latency": latency, "clock_error_ms": error_ms });
    out.result(&result, text)?;
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The replica that a file of timings is named for.
fn replica_of(path: &Path) -> Result<NodeName> {
    let (file, stem) = (path.display(), path.file_stem().unwrap_or_default());
    let Ok(name @ NodeName::Replica(..)) = stem.to_string_lossy().replace('-', "/").parse() else {
        bail!("{file} is not named for a replica, as ledger-2-1.timings is");
    };
    Ok(name)
}
