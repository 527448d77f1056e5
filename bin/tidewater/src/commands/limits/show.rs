//! `tidewater limits show`: tables of positions, caps, suspense accounts and budgets.

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use tidewater_cli::Output;
use tidewater_gateway::{LaneLimits, Limits};

use crate::connection::{NETWORK_DOWN_HINT, with_observer};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::table::{MAX_ROWS, Table, comma_separated};

/// How many lanes are shown of a network that has too many for a table.
const EXPOSED_LANES: usize = 10;

pub fn limits(only: Option<&str>, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    with_observer(dir_arg, async |network, observer| {
        let only = only.map(|ledger| network.register().parse_ledger(ledger)).transpose()?;
        let limits = observer.limits(only).await;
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

        let mut lines = vec![if only.is_none() && limits.lanes.len() > MAX_ROWS {
            format!(
                "{}Of {} lanes, these have value in suspense or are nearest their caps. \
                 `tidewater limits show LEDGER` shows all of one ledger's, with their budgets.",
                table(&most_exposed(&limits.lanes)),
                HumanCount(limits.lanes.len() as u64)
            )
        } else {
            format!("{}\n\n{}", table(&limits.lanes), budgets(&limits))
        }];
        lines.extend(limits.lanes.iter().filter_map(|lane| {
            let (paused, name) =
                (lane.paused.as_ref()?, names::lane(lane.source, lane.destination));
            Some(match paused.cause {
                "closed" => format!("Lane {name} is closed."),
                _ => format!("Lane {name} is paused: {}.", paused.reason),
            })
        }));
        lines.extend((!limits.silent.is_empty()).then_some(silent));
        lines.extend(refusals);
        out.result(&limits, lines.join("\n"))
    })
}

fn most_exposed(lanes: &[LaneLimits]) -> Vec<LaneLimits> {
    let mut lanes = Vec::from_iter(lanes);
    lanes.sort_by_cached_key(|lane| {
        let rooms = lane.assets.iter().filter(|it| it.cap.minor > 0 && !it.position.is_negative);
        let room = rooms.map(|it| {
            it.cap.minor.saturating_sub(it.position.minor) * 1_000_000_000 / it.cap.minor
        });
        (lane.assets.iter().all(|it| it.suspense.minor == 0), room.min().unwrap_or(u128::MAX))
    });
    lanes.into_iter().take(EXPOSED_LANES).cloned().collect()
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
                it.reverse_room.map_or("?".into(), |room| format!("{room:#}")),
            ]);
        }
    }
    table
}

fn budgets(limits: &Limits) -> Table {
    let mut table = Table::new([
        "budget of",
        "bytes a second",
        "fuel a second",
        "in an outage",
        "bytes queued to send back",
    ]);
    for lane in limits.lanes.iter().chain(&limits.users) {
        let name = match lane.source == lane.destination {
            true => format!("the users of ledger {}", names::ledger(lane.source)),
            false => format!("lane {}", names::lane(lane.source, lane.destination)),
        };
        let share = HumanCount(lane.reverse_share_bytes);
        let (outage, queued) = match lane.source == lane.destination {
            true => ("", String::new()),
            false => (
                if lane.window_always_binds { "senders wait" } else { "queues" },
                format!("{} of {share}", HumanCount(lane.reverse_queued_bytes)),
            ),
        };
        table.row([
            name,
            HumanCount(lane.bytes_per_s).to_string(),
            HumanCount(lane.fuel_per_s).to_string(),
            outage.into(),
            queued,
        ]);
    }
    table
}
