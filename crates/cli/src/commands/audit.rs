//! `tidewater audit`: holds the records of `tidewater load` against a running network.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_lab::audit::{Circumstances, judge, replica_names, survey};
use tidewater_lab::figures::{Calendar, Latency};
use tidewater_lab::record::Record;
use tidewater_wire::NodeName;

use crate::output::Output;
use crate::place::Place;

#[derive(clap::Args)]
#[command(
    after_help = "The load must have stopped, and the replicas' retention must reach back to their first block.
For example: tidewater audit load-0.record load-1.record load-2.record"
)]
pub struct Args {
    /// What `tidewater load --record` saved. With none, the ledgers are held against each other
    records: Vec<PathBuf>,

    /// The records hold all that was ever sent, so any other message is a violation
    #[arg(long)]
    whole: bool,

    /// Replicas that are known to be down, like ledger/2/1
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    down: Vec<NodeName>,

    /// Nodes that are known to have lied: they are not asked, and evidence may name them
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    byzantine: Vec<NodeName>,

    #[command(flatten)]
    place: Place,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let site = args.place.site()?;
    let network = site.network();
    let read = |path: &PathBuf| {
        let record =
            Record::load(path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(record.network == network.id(), "{} is of another network", path.display());
        Ok(record)
    };
    let records = args.records.iter().map(read).collect::<Result<Vec<_>>>()?;
    let mut replicas = replica_names(network);
    replicas.retain(|name| !args.down.contains(name) && !args.byzantine.contains(name));
    let holdings = tokio::runtime::Runtime::new()?.block_on(survey(network, &replicas, false))?;
    let byzantine = args.byzantine.into_iter().collect();
    let circumstances = Circumstances { byzantine, shared: !args.whole, ..Default::default() };
    let audit = judge(network, &records, &holdings, &circumstances);

    let journeys = records.iter().flat_map(|record| record.journeys(&[]));
    let latency = Latency::of(journeys, &Calendar::of(&records));
    let violations = Vec::from_iter(audit.violations.iter().map(ToString::to_string));
    let passed = violations.is_empty();
    let text = format!("{latency}\n{audit}\n{}", violations.join("\n"));
    let result =
        json!({ "passed": passed, "violations": violations, "audit": audit, "latency": latency });
    out.result(&result, text)?;
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
