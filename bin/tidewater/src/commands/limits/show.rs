//! `tidewater limits show`: tables of positions, caps, suspense accounts and budgets.

use anyhow::{Result, ensure};
use tidewater_cli::Output;
use tidewater_gateway::{LaneLimits, Limits};
use tidewater_protocol::LedgerId;

use crate::connection::{NETWORK_DOWN_HINT, with_observer};
use crate::network_dir::{NetworkDirArg, check_ledger};
use crate::table::{Table, comma_separated};

pub fn limits(only: Option<LedgerId>, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    with_observer(dir_arg, async |network, observer| {
        only.map_or(Ok(()), |ledger| check_ledger(network, ledger))?;
        let is_wanted = |ledger: u16| only.is_none_or(|only| only.0 == ledger);
        let mut limits = Limits::clone(&*observer.limits().await);
        limits.lanes.retain(|lane| is_wanted(lane.destination));
        limits.users.retain(|lane| is_wanted(lane.destination));
        limits.silent.retain(|&ledger| is_wanted(ledger));
        let silent = format!("No answer from ledger {}.", comma_separated(&limits.silent));
        ensure!(
            limits.silent.is_empty() || !limits.lanes.is_empty(),
            "{silent} {NETWORK_DOWN_HINT}"
        );

        let mut lines = vec![format!("{}\n\n{}", table(&limits.lanes), budgets(&limits))];
        lines.extend(limits.lanes.iter().filter_map(|lane| {
            let reason = &lane.paused.as_ref()?.reason;
            Some(format!("Lane {}/{} is paused: {reason}.", lane.source, lane.destination))
        }));
        lines.extend((!limits.silent.is_empty()).then_some(silent));
        out.result(&limits, lines.join("\n"))
    })
}

fn table(lanes: &[LaneLimits]) -> Table {
    let mut table =
        Table::new(["lane", "asset", "position", "cap", "in suspense", "room to send back"]);
    for lane in lanes {
        for (asset, it) in lane.assets.iter().enumerate() {
            table.row([
                format!("{}/{}", lane.source, lane.destination),
                asset.to_string(),
                with_separators(it.position),
                with_separators(it.cap),
                with_separators(it.suspense),
                with_separators(it.reverse_room),
            ]);
        }
    }
    table
}

fn budgets(limits: &Limits) -> Table {
    let mut table = Table::new(["budget of", "bytes a second", "fuel a second"]);
    for lane in limits.lanes.iter().chain(&limits.users) {
        let name = match lane.source == lane.destination {
            true => format!("the users of ledger {}", lane.source),
            false => format!("lane {}/{}", lane.source, lane.destination),
        };
        table.row([name, with_separators(lane.bytes_per_s), with_separators(lane.fuel_per_s)]);
    }
    table
}

/// Formats an integer of any width with thousands separators, as in `-1,234,567`.
pub fn with_separators(number: impl ToString) -> String {
    let mut text = number.to_string();
    let sign = usize::from(text.starts_with('-'));
    for index in (sign + 1..text.len().saturating_sub(2)).rev().step_by(3) {
        text.insert(index, ',');
    }
    text
}

#[cfg(test)]
mod tests {
    #[test]
    fn digits_are_grouped_in_threes() {
        let with_separators = [0, -999, 1000, -123_456, 1_234_567].map(super::with_separators);
        assert_eq!(with_separators, ["0", "-999", "1,000", "-123,456", "1,234,567"]);
    }
}
