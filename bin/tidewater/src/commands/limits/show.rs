//! `tidewater limits show`: tables of positions, caps, suspense accounts and budgets.

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use tidewater_cli::Output;
use tidewater_gateway::{LaneLimits, Limits};

use crate::connection::{NETWORK_DOWN_HINT, with_observer};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::table::{Table, comma_separated};

pub fn limits(only: Option<&str>, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    with_observer(dir_arg, async |network, observer| {
        let only = only.map(|ledger| network.register().parse_ledger(ledger)).transpose()?;
        let is_wanted = |ledger: u16| only.is_none_or(|only| only.0 == ledger);
        let mut limits = Limits::clone(&*observer.limits().await);
        limits.lanes.retain(|lane| is_wanted(lane.destination));
        limits.users.retain(|lane| is_wanted(lane.destination));
        limits.silent.retain(|&ledger| is_wanted(ledger));
        limits.refused.retain(|it| is_wanted(it.ledger));
        let refusals = Vec::from_iter(limits.refused.iter().map(|it| format!("{}.", it.reason)));
        ensure!(refusals.is_empty() || !limits.lanes.is_empty(), "{}", refusals.join("\n"));
        let silent = format!(
            "No answer from ledger {}.",
            comma_separated(limits.silent.iter().copied().map(names::ledger))
        );
        ensure!(
            limits.silent.is_empty() || !limits.lanes.is_empty(),
            "{silent} {NETWORK_DOWN_HINT}"
        );

        let mut lines = vec![format!("{}\n\n{}", table(&limits.lanes), budgets(&limits))];
        lines.extend(limits.lanes.iter().filter_map(|lane| {
            let reason = &lane.paused.as_ref()?.reason;
            Some(format!(
                "Lane {} is paused: {reason}.",
                names::lane(lane.source, lane.destination)
            ))
        }));
        lines.extend((!limits.silent.is_empty()).then_some(silent));
        lines.extend(refusals);
        out.result(&limits, lines.join("\n"))
    })
}

fn table(lanes: &[LaneLimits]) -> Table {
    let mut table =
        Table::new(["lane", "asset", "position", "cap", "in suspense", "room to send back"]);
    for lane in lanes {
        for it in &lane.assets {
            table.row([
                names::lane(lane.source, lane.destination),
                it.asset.clone(),
                format!("{:#}", it.position),
                format!("{:#}", it.cap),
                format!("{:#}", it.suspense),
                format!("{:#}", it.reverse_room),
            ]);
        }
    }
    table
}

fn budgets(limits: &Limits) -> Table {
    let mut table = Table::new(["budget of", "bytes a second", "fuel a second"]);
    for lane in limits.lanes.iter().chain(&limits.users) {
        let name = match lane.source == lane.destination {
            true => format!("the users of ledger {}", names::ledger(lane.source)),
            false => format!("lane {}", names::lane(lane.source, lane.destination)),
        };
        table.row([
            name,
            HumanCount(lane.bytes_per_s).to_string(),
            HumanCount(lane.fuel_per_s).to_string(),
        ]);
    }
    table
}
