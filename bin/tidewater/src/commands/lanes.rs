//! `tidewater lanes`: each lane's message counts and backlog.

use std::process::ExitCode;

use anyhow::ensure;
use indicatif::HumanCount;
use tidewater_cli::Output;
use tidewater_gateway::{lanes_of, most_urgent};

use crate::connection::{NETWORK_DOWN_HINT, with_observer};
use crate::lane_tables::{list, reachable_ledgers, summary};
use crate::network_dir::NetworkDirArg;
use crate::table::MAX_ROWS;

/// How many lanes are shown of a network that has too many for a table.
const URGENT_LANES: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Show only the lanes to and from this ledger
    ledger: Option<String>,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> anyhow::Result<ExitCode> {
    with_observer(&args.dir_arg, async |network, observer| {
        let only = args.ledger.map(|it| network.register().parse_ledger(&it)).transpose()?;
        let mut lanes = observer.lanes().await;
        ensure!(reachable_ledgers(&lanes) > 0, "no ledger answers. {NETWORK_DOWN_HINT}");
        lanes.lanes = lanes_of(&lanes.lanes, only).into_iter().cloned().collect();
        let all = Vec::from_iter(&lanes.lanes);
        let table = if only.is_none() && all.len() > MAX_ROWS {
            let count = HumanCount(all.len() as u64);
            format!(
                "{}Of {count} lanes, these have stopped, are latest or are busiest. \
                 `tidewater lanes LEDGER` shows all of one ledger's.\n",
                list(&most_urgent(all, URGENT_LANES))
            )
        } else {
            list(&all).to_string()
        };
        out.result(&lanes, format!("{table}\n{}", summary(&lanes)))?;
        Ok(ExitCode::SUCCESS)
    })
}
