//! Latencies, rates and recovery, counted as `testing/scenarios/README.md` says, over every message.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidewater_deploy::Kind;
use tidewater_protocol::LedgerId;

use super::{Distribution, Times};
use crate::{record::Record, scenario::Scenario, seed::Seed};

const SECOND_US: u64 = 1_000_000;

/// A lane with fewer messages than this has no meaningful 99th percentile.
const FEWEST_ON_A_LANE: u64 = 100;

/// The moments in one message's life, in Unix microseconds.
#[derive(Clone, Copy, Debug)]
pub struct MessageTimes {
    /// Its source and destination.
    pub lane: (u16, u16),
    /// When it was scheduled.
    pub due_us: u64,
    /// When it was final, and when it was applied: unknown without the replicas' timings.
    pub relay_us: Option<(u64, u64)>,
    /// When its sender learned that it was applied.
    pub told_us: u64,
}

/// When the load ran, in Unix microseconds.
#[derive(Clone, Debug, Default)]
pub struct LoadTimeline {
    /// The start of the first phase.
    pub start_us: u64,
    /// The measured phases.
    pub measured: Vec<std::ops::Range<u64>>,
    /// For each fault's end, when its recovery clock starts.
    pub recoveries_us: Vec<u64>,
    /// Which messages count in the figures for a part of the traffic.
    pub groups: TrafficGroups,
}

/// The parts of a scenario's traffic that have figures of their own.
#[derive(Clone, Debug, Default)]
pub struct TrafficGroups {
    /// The sources that are databases.
    pub over_sql: BTreeSet<u16>,
    /// The sources that are reached through gateways.
    pub over_http: BTreeSet<u16>,
    /// The ledgers that no `kill` or `failover` hits.
    pub bystanders: BTreeSet<u16>,
    /// The length of the first phase, in which no bystander's message counts.
    pub first_phase_us: u64,
}

impl TrafficGroups {
    /// The groups of `scenario`, when it is played with `seed`.
    pub fn of(scenario: &Scenario, seed: Seed) -> Self {
        let (ledgers, episodes) = (0..scenario.ledgers(), scenario.episodes(seed));
        let of_kind = |kind| {
            ledgers.clone().filter(move |&it| scenario.network.kinds.of(LedgerId(it)) == kind)
        };
        let hit = BTreeSet::from_iter(episodes.iter().flat_map(|it| it.killed_ledgers()));
        Self {
            over_sql: of_kind(Kind::Postgres).collect(),
            over_http: of_kind(Kind::Reference).filter(|_| scenario.gateways > 0).collect(),
            bystanders: ledgers.clone().filter(|&it| !hit.contains(&LedgerId(it))).collect(),
            first_phase_us: scenario.phases[0].length.as_micros() as u64,
        }
    }
}

/// The figures of a run that are about time. A figure with nothing to measure is `None`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Latency {
    /// From the scheduled time until the sender knows.
    pub end_to_end: Option<Distribution>,
    /// The same, for the messages that databases send.
    pub over_sql: Option<Distribution>,
    /// The same, for those that are sent through gateways.
    pub over_http: Option<Distribution>,
    /// From the scheduled time until the message is applied on its destination.
    pub send_to_applied: Option<Distribution>,
    /// From the scheduled time until the message is final on its source.
    pub send_to_final: Option<Distribution>,
    /// From final on the source until applied on the destination. This is the relay's part.
    pub final_to_applied: Option<Distribution>,
    /// From applied until the sender has the receipt.
    pub applied_to_receipt: Option<Distribution>,
    /// The lane with the worst 99th percentile from final to applied.
    pub worst_lane: Option<(String, Distribution)>,
    /// The highest 99th percentile from scheduled to known, among the measured messages of any one second.
    pub worst_second_p99_ms: Option<f64>,
    /// The same in any phase but the first, on the lanes between ledgers that no `kill` or `failover` hits.
    pub bystander_p99_ms: Option<f64>,
    /// Messages applied a second, within the measured phases.
    pub rate: Option<f64>,
    /// Each recovery's length, in the order of their starts.
    pub recoveries_s: Vec<f64>,
    /// Each second from the start, measured or not.
    pub timeline: Vec<Second>,
}

/// One second of a run.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Second {
    /// Messages applied in it.
    pub applied: u64,
    /// From final to applied, for the messages scheduled in it.
    pub p99_ms: Option<f64>,
    /// From scheduled to known, for the same.
    pub end_to_end_p99_ms: Option<f64>,
    /// The same for those of them that are measured.
    #[serde(skip)]
    pub measured_p99_ms: Option<f64>,
}

#[derive(Clone, Default)]
struct SecondSums {
    applied: u64,
    relay: Times,
    whole: Times,
    measured: Times,
    bystanders: Times,
}

impl LoadTimeline {
    /// The calendar of loads that ran together, or one after another. It knows of no fault.
    pub fn of(records: &[Record]) -> Self {
        let mut measured = Vec::from_iter(records.iter().flat_map(|it| it.measured.clone()));
        measured.sort_by_key(|phase| phase.start);
        measured.dedup_by(|later, earlier| {
            let overlaps = later.start <= earlier.end;
            if overlaps {
                earlier.end = earlier.end.max(later.end);
            }
            overlaps
        });
        let start_us = records.iter().map(|record| record.start_us).min().unwrap_or(0);
        Self { start_us, measured, ..Self::default() }
    }

    /// How long the measured phases last together.
    pub fn measured_s(&self) -> f64 {
        self.measured.iter().map(|phase| (phase.end - phase.start) as f64 / 1e6).sum()
    }

    /// Whether a moment lies in a measured phase.
    pub fn measures(&self, time_us: u64) -> bool {
        self.measured.iter().any(|phase| phase.contains(&time_us))
    }

    /// Whether a message that was scheduled on `lane` at `due_us` counts in `bystander_p99_ms`.
    fn is_bystander(&self, lane: (u16, u16), due_us: u64) -> bool {
        due_us >= self.start_us + self.groups.first_phase_us
            && [lane.0, lane.1].iter().all(|end| self.groups.bystanders.contains(end))
    }

    fn second<'a>(&self, seconds: &'a mut Vec<SecondSums>, time_us: u64) -> &'a mut SecondSums {
        let index = (time_us.saturating_sub(self.start_us) / SECOND_US) as usize;
        if seconds.len() <= index {
            seconds.resize(index + 1, SecondSums::default());
        }
        &mut seconds[index]
    }
}

impl Latency {
    /// Computes the figures from the messages' times.
    pub fn of(journeys: impl Iterator<Item = MessageTimes>, load_timeline: &LoadTimeline) -> Self {
        let [mut whole, mut one_way, mut first, mut relay, mut last, mut sql, mut http] =
            std::array::from_fn(|_| Times::default());
        let mut lanes = BTreeMap::<_, Times>::new();
        let mut seconds = Vec::new();
        let mut recovery = Recovery::new(&load_timeline.recoveries_us);
        let mut applied_while_measured = 0_u64;
        for MessageTimes { lane, due_us, relay_us, told_us } in journeys {
            let applied_us = relay_us.map_or(told_us, |(_, applied_us)| applied_us);
            applied_while_measured += u64::from(load_timeline.measures(applied_us));
            load_timeline.second(&mut seconds, applied_us).applied += 1;
            let measured = load_timeline.measures(due_us);
            let second = load_timeline.second(&mut seconds, due_us);
            second.whole.add(due_us, told_us);
            if load_timeline.is_bystander(lane, due_us) {
                second.bystanders.add(due_us, told_us);
            }
            if measured {
                whole.add(due_us, told_us);
                second.measured.add(due_us, told_us);
                if load_timeline.groups.over_sql.contains(&lane.0) {
                    sql.add(due_us, told_us);
                } else if load_timeline.groups.over_http.contains(&lane.0) {
                    http.add(due_us, told_us);
                }
            }
            let Some((final_us, _)) = relay_us else { continue };
            second.relay.add(final_us, applied_us);
            recovery.add(final_us, applied_us);
            if measured {
                one_way.add(due_us, applied_us);
                first.add(due_us, final_us);
                relay.add(final_us, applied_us);
                last.add(applied_us, told_us);
                lanes.entry(lane).or_default().add(final_us, applied_us);
            }
        }
        let measured_s = load_timeline.measured_s();
        let p99 = |times: &Times| times.spread().map(|spread| spread.p99_ms);
        let second = |sums: &SecondSums| Second {
            applied: sums.applied,
            p99_ms: p99(&sums.relay),
            end_to_end_p99_ms: p99(&sums.whole),
            measured_p99_ms: p99(&sums.measured),
        };
        Self {
            end_to_end: whole.spread(),
            over_sql: sql.spread(),
            over_http: http.spread(),
            send_to_applied: one_way.spread(),
            send_to_final: first.spread(),
            final_to_applied: relay.spread(),
            applied_to_receipt: last.spread(),
            worst_lane: worst(&lanes),
            worst_second_p99_ms: seconds.iter().filter_map(|it| p99(&it.measured)).reduce(f64::max),
            bystander_p99_ms: seconds.iter().filter_map(|it| p99(&it.bystanders)).reduce(f64::max),
            rate: (measured_s > 0.0).then(|| applied_while_measured as f64 / measured_s),
            recoveries_s: recovery.lengths_s(),
            timeline: seconds.iter().map(second).collect(),
        }
    }
}

fn worst(lanes: &BTreeMap<(u16, u16), Times>) -> Option<(String, Distribution)> {
    lanes
        .iter()
        .filter_map(|((from, to), times)| Some((format!("{from}/{to}"), times.spread()?)))
        .filter(|(_, spread)| spread.count >= FEWEST_ON_A_LANE)
        .max_by(|(_, one), (_, other)| one.p99_ms.total_cmp(&other.p99_ms))
}

/// Each recovery's start, with the last application among the messages that were final by that
/// start and not by the one before.
struct Recovery(Vec<(u64, u64)>);

impl Recovery {
    fn new(starts_us: &[u64]) -> Self {
        let mut starts: Vec<_> = starts_us.iter().map(|&start_us| (start_us, 0)).collect();
        starts.sort_unstable();
        Self(starts)
    }

    fn add(&mut self, final_us: u64, applied_us: u64) {
        let first = self.0.partition_point(|&(start_us, _)| start_us < final_us);
        if let Some((_, latest_us)) = self.0.get_mut(first) {
            *latest_us = applied_us.max(*latest_us);
        }
    }

    fn lengths_s(&self) -> Vec<f64> {
        let length = |latest_us: &mut u64, &(start_us, applied_us): &(u64, u64)| {
            *latest_us = applied_us.max(*latest_us);
            Some(latest_us.saturating_sub(start_us) as f64 / 1e6)
        };
        self.0.iter().scan(0, length).collect()
    }
}
