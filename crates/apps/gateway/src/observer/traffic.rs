//! Summaries of a network's lanes, of which 128 ledgers have 16,256: each ledger's totals, and the
//! lanes that most need attention.

use std::cmp::Reverse;

use serde::Serialize;
use tidewater_protocol::LedgerId;
use utoipa::ToSchema;

use crate::LaneHealth;

/// The totals over the lanes into one ledger. A figure that is not known counts as 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, ToSchema)]
pub struct InboundTraffic {
    /// Messages that the ledger has applied or refused.
    pub applied: u64,
    /// Messages applied per second.
    pub rate: f64,
    /// Messages that are final and not yet applied.
    pub backlog: u64,
    /// The age of the oldest of them.
    pub oldest_ms: u64,
}

impl InboundTraffic {
    /// The totals of each of so many `ledgers`.
    pub(crate) fn of_each(ledgers: usize, lanes: &[LaneHealth]) -> Vec<Self> {
        let mut totals = vec![Self::default(); ledgers];
        for lane in lanes {
            let sum = &mut totals[usize::from(lane.destination)];
            sum.applied =
                sum.applied.saturating_add(lane.applied.or(lane.acknowledged).unwrap_or(0));
            sum.rate += lane.rate.unwrap_or(0.0);
            sum.backlog = sum.backlog.saturating_add(lane.backlog.unwrap_or(0));
            sum.oldest_ms = sum.oldest_ms.max(lane.oldest_ms.unwrap_or(0));
        }
        totals
    }
}

/// The `lanes` to and from `ledger`, or all of them if it is `None`.
pub fn lanes_of(lanes: &[LaneHealth], ledger: Option<LedgerId>) -> Vec<&LaneHealth> {
    let is_wanted =
        |it: &&LaneHealth| ledger.is_none_or(|id| [it.source, it.destination].contains(&id.0));
    lanes.iter().filter(is_wanted).collect()
}

/// At most `count` of the `lanes`: first those that have stopped, then the latest, then the busiest.
/// If all fit, they keep their order.
pub fn most_urgent(mut lanes: Vec<&LaneHealth>, count: usize) -> Vec<&LaneHealth> {
    if lanes.len() > count {
        lanes.sort_by_key(|it| {
            let stops = (it.is_frozen(), it.gone.is_some(), it.unadopted_era.is_some());
            let late_ms = it.oldest_ms.filter(|_| it.is_delayed());
            let per_hour = it.rate.map(|rate| (rate * 3600.0) as u64);
            Reverse((stops, late_ms, it.paused.is_some(), per_hour, it.sent))
        });
        lanes.truncate(count);
    }
    lanes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lanes() -> Vec<LaneHealth> {
        let lane = |source| LaneHealth { source, destination: source % 2, ..Default::default() };
        vec![
            lane(2),
            LaneHealth { rate: Some(9.0), oldest_ms: Some(900), backlog: Some(3), ..lane(3) },
            LaneHealth { rate: Some(500.0), ..lane(4) },
            LaneHealth { oldest_ms: Some(60_000), backlog: Some(70), ..lane(5) },
            LaneHealth { frozen: Some(true), ..lane(6) },
        ]
    }

    #[test]
    fn stopped_lanes_come_before_late_ones_and_those_before_busy_ones() {
        let sources = |ledger, count| {
            Vec::from_iter(
                most_urgent(lanes_of(&lanes(), ledger), count).iter().map(|it| it.source),
            )
        };
        assert_eq!(sources(None, 4), [6, 5, 4, 3]);
        assert_eq!(sources(None, 5), [2, 3, 4, 5, 6]);
        assert_eq!(sources(Some(LedgerId(1)), 1), [5]);
    }

    #[test]
    fn a_ledgers_totals_cover_the_lanes_into_it() {
        let expected = InboundTraffic { applied: 0, rate: 9.0, backlog: 73, oldest_ms: 60_000 };
        assert_eq!(InboundTraffic::of_each(7, &lanes())[1], expected);
    }
}
