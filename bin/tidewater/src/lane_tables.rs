//! Formats the lanes' figures as tables and as a summary. A figure from an unreachable ledger is
//! shown as `?`.

use std::time::Duration;

use indicatif::{HumanCount, HumanDuration};
use tidewater_gateway::{LaneHealth, Lanes};

use crate::names;
use crate::table::{Table, comma_separated};

/// With more ledgers than this, a column for each would not fit on a terminal.
const MAX_MATRIX_LEDGERS: usize = 8;
/// A backlog that takes less than this is ordinary traffic in flight.
const DRAINING_MS: u64 = 2000;

/// The number of ledgers that answered.
pub fn reachable_ledgers(lanes: &Lanes) -> usize {
    lanes.ledgers.iter().filter(|ledger| ledger.height.is_some()).count()
}

/// A table with a row for each lane.
pub fn list(lanes: &[&LaneHealth]) -> Table {
    let mut table = Table::new([
        "lane",
        "sent",
        "applied",
        "acknowledged",
        "waiting",
        "applied/s",
        "oldest",
        "",
    ]);
    for lane in lanes {
        let figures = [lane.sent, lane.applied, lane.acknowledged, lane.backlog, rate([*lane])];
        let oldest = lane.oldest_ms.map(|ms| format!("{} ms", HumanCount(ms)));
        let notes = [oldest.unwrap_or_default(), comma_separated(notes(lane))];
        let name = names::lane(lane.source, lane.destination);
        table.row([name].into_iter().chain(figures.map(count)).chain(notes));
    }
    table
}

fn notes(lane: &LaneHealth) -> impl Iterator<Item = String> {
    let offence = lane.freeze.as_ref().map(|freeze| format!("frozen: {}", freeze.offence));
    let frozen = offence.or(lane.is_frozen().then(|| "frozen".into()));
    let states = [
        frozen,
        lane.paused.as_ref().map(|_| "paused".into()),
        lane.closing.then(|| "closing".into()),
        lane.closed.then(|| "closed".into()),
        lane.gone.map(|it| format!("{it} are gone")),
        lane.left_ms
            .filter(|ms| *ms >= DRAINING_MS)
            .map(|ms| format!("draining: about {} left", HumanDuration(Duration::from_millis(ms)))),
    ];
    states.into_iter().flatten()
}

/// A table with a row for each source and, if they fit, a column for each destination.
pub fn matrix(Lanes { ledgers, lanes }: &Lanes) -> Table {
    let columns =
        || ledgers.iter().map(|it| it.ledger).filter(|_| ledgers.len() <= MAX_MATRIX_LEDGERS);
    let heading = ["from", "height", "waiting", "applied/s"].map(String::from);
    let destinations = columns().map(|to| format!("{:>7}", format!("to {}", names::ledger(to))));
    let mut table = Table::new(heading.into_iter().chain(destinations));
    for source in ledgers {
        let own = || lanes.iter().filter(|lane| lane.source == source.ledger);
        let rate_to = |to| match own().find(|lane| lane.destination == to) {
            None => String::new(),
            Some(LaneHealth { closed: true, .. }) => "closed".into(),
            Some(LaneHealth { frozen: Some(true), .. }) => "frozen".into(),
            Some(LaneHealth { paused: Some(_), .. }) => "paused".into(),
            Some(lane) => count(rate([lane])),
        };
        let totals = [
            source.name.clone(),
            count(source.height),
            total(own().map(|lane| lane.backlog)),
            count(rate(own())),
        ];
        table.row(totals.into_iter().chain(columns().map(rate_to)));
    }
    table
}

/// One line with the totals, the unreachable ledgers and the number of frozen lanes.
pub fn summary(Lanes { ledgers, lanes }: &Lanes) -> String {
    let all = |figure: fn(&LaneHealth) -> Option<u64>| total(lanes.iter().map(figure));
    let (applied, rate, backlog) =
        (all(|it| it.applied.or(it.acknowledged)), count(rate(lanes)), all(|it| it.backlog));
    let mut words = format!("Messages: {applied} applied, {rate} a second, {backlog} waiting.");
    // Without a quorum a ledger may have a height, but its lanes have no figures.
    let is_silent = |ledger| lanes.iter().any(|it| it.source == ledger && it.sent.is_none());
    let silent = ledgers.iter().filter(|it| !it.gone && is_silent(it.ledger));
    let silent = comma_separated(silent.map(|it| &it.name));
    if !silent.is_empty() {
        words += &format!(" No answer from ledger {silent}.");
    }
    match lanes.iter().filter(|lane| lane.is_frozen() && !lane.closed).count() {
        0 => words,
        frozen => format!("{words} Frozen lanes: {frozen}."),
    }
}

/// The rate of `lanes` together, if any is known. Only the sum is rounded, because in a wide network most
/// lanes carry less than one message a second.
fn rate<'a>(lanes: impl IntoIterator<Item = &'a LaneHealth>) -> Option<u64> {
    let rates = lanes.into_iter().filter_map(|lane| lane.rate);
    rates.reduce(|sum, rate| sum + rate).map(|sum| sum.round() as u64)
}

/// The sum of the figures that are known, if any is.
fn total(figures: impl Iterator<Item = Option<u64>>) -> String {
    count(figures.flatten().reduce(u64::saturating_add))
}

fn count(figure: Option<u64>) -> String {
    figure.map_or("?".into(), |figure| HumanCount(figure).to_string())
}

#[cfg(test)]
mod tests {
    use tidewater_gateway::LedgerHealth;

    use super::*;

    #[test]
    fn a_drain_is_noted_with_the_time_that_is_left_and_traffic_in_flight_is_not() {
        let note =
            |ms| comma_separated(notes(&LaneHealth { left_ms: Some(ms), ..Default::default() }));
        assert_eq!([note(9000), note(300)], ["draining: about 9 seconds left", ""]);
    }

    #[test]
    fn many_slow_lanes_add_up_to_their_true_rate() {
        let lane = |destination| LaneHealth { destination, rate: Some(0.3), ..Default::default() };
        let source = LedgerHealth { name: "london".into(), live: true, ..Default::default() };
        let lanes = Lanes { ledgers: vec![source], lanes: (1..=100).map(lane).collect() };
        assert!(summary(&lanes).contains(", 30 a second,"), "{}", summary(&lanes));
        let matrix = matrix(&lanes).to_string();
        assert!(matrix.split_whitespace().any(|cell| cell == "30"), "{matrix}");
    }
}
