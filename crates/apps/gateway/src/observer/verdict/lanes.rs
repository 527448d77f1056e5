//! Findings about the lanes that have stopped, or are late.

use std::collections::BTreeMap;

use super::{LATE_MS, Names, line};
use crate::{Health, LaneHealth, abridged};

/// A line for each thing that stops or delays a lane.
pub fn stops(
    Health { ledgers, lanes, unknown_ledgers, rules, .. }: &Health,
    names: Names,
) -> Vec<String> {
    let lanes = &Vec::from_iter(lanes.iter().filter(|it| !it.closed));
    let down = ledgers.iter().filter(|it| !it.live && !it.gone).map(|it| &it.name);
    let behind =
        ledgers.iter().filter(|it| it.rules.is_some_and(|it| it < *rules)).map(|it| &it.name);
    let unswitched = format!("Ledgers that have not switched to rules {rules}, whose lanes wait");
    let first = ledgers.iter().filter(|it| !it.gone && it.rules == Some(1)).map(|it| &it.name);
    let paused = lanes.iter().filter_map(|it| {
        Some(format!("{} ({})", names.lane(it.source, it.destination), it.paused.as_ref()?.reason))
    });
    let unclosed = lanes
        .iter()
        .filter(|it| it.sent.is_some() && !it.closing && ledgers[usize::from(it.destination)].gone);
    let unclosed = unclosed.map(|it| names.lane(it.destination, it.source));
    let unadopted = lanes.iter().filter(|it| it.unadopted_era.is_some());
    let unadopted = unadopted.map(|it| names.lane(it.source, it.destination));
    let late = lanes.iter().filter(|it| it.paused.is_none()).filter_map(|it| {
        let lags = [it.source, it.destination].map(|end| ledgers[usize::from(end)].finality_lag_ms);
        let late_ms = lags.into_iter().fold(LATE_MS, u64::saturating_add);
        let waited = match it.oldest_ms {
            Some(waited) if waited > late_ms => format!("{} s", waited / 1000),
            None if it.backlog > Some(0) => "age unknown".to_owned(),
            _ => return None,
        };
        Some(format!("{} ({waited})", names.lane(it.source, it.destination)))
    });
    let lines = [
        line("Ledgers that are unreachable or produce no blocks", down),
        line("Lanes whose destination has not yet adopted a recovery", unadopted),
        (*unknown_ledgers > 0).then(|| {
            format!("Cannot tell the health of {unknown_ledgers} more ledgers, whose admission could not be read.")
        }),
        line("Ledgers that take no new payment until the network has switched to rules 2", first),
        line(&unswitched, behind),
        line("Lanes from ledgers that are gone, which `tidewater limits close` ends", unclosed),
        line("Paused lanes", paused),
        line("Late lanes", late),
    ];
    let gone = lanes.iter().filter_map(|it| {
        Some(format!("The {}.", it.gone?.explain(&names.lane(it.source, it.destination))))
    });
    frozen(lanes, names).into_iter().chain(gone).chain(lines.into_iter().flatten()).collect()
}

/// A line for each cause of a freeze, with the lanes that it froze.
fn frozen(lanes: &[&LaneHealth], names: Names) -> Vec<String> {
    let mut by_cause = BTreeMap::<_, Vec<_>>::new();
    for lane in lanes.iter().filter(|it| it.is_frozen()) {
        let unnamed = "evidence. If `tidewater evidence list` has none, the cause is the refusal of a \
                       message that a certificate had settled as delivered";
        let cause = lane.freeze.as_ref().map_or(unnamed, |freeze| &freeze.cause);
        by_cause.entry(cause).or_default().push(names.lane(lane.source, lane.destination));
    }
    let line = |(cause, lanes)| format!("Frozen lanes: {}, by {cause}.", abridged(lanes));
    by_cause.into_iter().map(line).collect()
}
