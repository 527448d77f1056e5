//! The fault player's report: the faults as they really occurred, and the violations that only it
//! can see.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

use super::allowance;
use super::attackers::Counters;
use super::cluster::{Cluster, Times};
use super::rotation::{self, Rotation};
use super::tolerance::tolerates;
use crate::scenario::{Action, Behaviour, Disk, Episode, Scenario};
use crate::seed::Seed;

/// An episode that has begun. Times are Unix microseconds, read when the fault was applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlayedEpisode {
    /// The fault, in words.
    pub what: String,
    /// The nodes that it affected.
    pub who: Vec<NodeName>,
    /// When it was applied to the first node.
    pub began_us: u64,
    /// When it ended for the last node. A rotation ends when every source holds its certified
    /// handover, and a join when its lanes are open and its accounts are funded too.
    pub ended_us: Option<u64>,
}

/// The player's account of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The episodes that have begun, in order.
    pub episodes: Vec<PlayedEpisode>,
    /// For each fault that has ended, the first moment from then on at which the network was within
    /// what it tolerates: there its `recovery_s` clock starts.
    pub recoveries_us: Vec<u64>,
    /// For each second of the phases, how many milliseconds of its messages' latency the faults explain.
    pub allowances_ms: Vec<u128>,
    /// Every node that was ever Byzantine, and how.
    pub byzantine: BTreeMap<NodeName, String>,
    /// When each captured ledger was captured.
    pub captured_us: BTreeMap<LedgerId, u64>,
    /// What each attacker counted.
    #[serde(rename = "tallies")]
    pub counters: BTreeMap<NodeName, Counters>,
    /// What the hostile users counted, by ledger and behaviour.
    pub hostile_users: BTreeMap<String, Counters>,
    /// Processes that exited unexpectedly, attackers that did nothing, and faults that could not be
    /// injected.
    pub violations: Vec<String>,
}

/// The account of one host among several.
#[derive(Serialize, Deserialize)]
pub struct HostReport {
    pub(super) report: Report,
    /// Those of each episode, on this host.
    pub(super) times: Vec<Times>,
}

impl Report {
    /// The account of a network of `everyone`, from those of all its `hosts`.
    pub fn of_hosts<'a>(
        hosts: impl Iterator<Item = &'a HostReport> + Clone,
        scenario: &Scenario,
        seed: Seed,
        everyone: &[NodeName],
    ) -> Self {
        let episodes = scenario.episodes(seed);
        let times = Vec::from_iter((0..episodes.len()).map(|number| {
            let each = hosts.clone().filter_map(|it| it.times.get(number));
            Times {
                began_us: each.clone().filter_map(|it| it.began_us).min(),
                ended_us: each.filter_map(|it| it.ended_us).max(),
            }
        }));
        let mut whole = Self::timed(&episodes, &times, scenario.length(), |_| everyone.to_vec());
        for part in hosts.map(|it| it.report.clone()) {
            whole.byzantine.extend(part.byzantine);
            whole.counters.extend(part.counters);
            whole.violations.extend(part.violations);
        }
        whole
    }

    /// What follows from the episodes' times. `needed` gives the nodes that the network counts on at a time.
    fn timed(
        episodes: &[Episode],
        times: &[Times],
        length: Duration,
        needed: impl Fn(Duration) -> Vec<NodeName>,
    ) -> Self {
        let played = |(episode, times): (&Episode, &Times)| {
            let (what, who) = (describe(&episode.action), episode.who.clone());
            Some(PlayedEpisode { what, who, began_us: times.began_us?, ended_us: times.ended_us })
        };
        let allowances = allowance::by_second(episodes, length, &needed);
        Self {
            episodes: episodes.iter().zip(times).filter_map(played).collect(),
            recoveries_us: recoveries(episodes, times, &needed),
            allowances_ms: allowances.iter().map(Duration::as_millis).collect(),
            ..Self::default()
        }
    }

    pub(super) fn of(cluster: &Cluster, rotations: &[Rotation]) -> Self {
        let (times, needed) = (cluster.times(), |time| needed(cluster, rotations, time));
        let mut report = Self::timed(&cluster.episodes, &times, cluster.length, needed);
        report.violations = cluster.failures();
        report.violations.extend(cluster.gateways.exits().chain(cluster.databases.exits()));
        report
            .violations
            .extend(cluster.supervisor.unexpected_exits().iter().map(ToString::to_string));

        let unfinished = cluster.episodes.iter().zip(&times).filter(|(episode, times)| {
            episode.action.is_committee_change()
                && times.began_us.is_some()
                && times.ended_us.is_none()
        });
        report.violations.extend(unfinished.map(
            |(Episode { start, action, .. }, _)| match action {
                Action::Join(_) => {
                    format!("the join at {start:?} lacks a handover, an open lane or its funds")
                }
                _ => format!("the rotation at {start:?} has no certified handover on some ledger"),
            },
        ));

        for ((name, behaviour), counters) in cluster.attackers.counters() {
            if counters.iter().all(|(deed, &count)| count == 0 || deed == "refused") {
                report
                    .violations
                    .push(format!("{name} was to attack ({behaviour}) and did nothing"));
            }
            if let (NodeName::Replica(ledger, _), true) =
                (name, Behaviour::OF_USERS.contains(&behaviour))
            {
                report.hostile_users.insert(format!("ledger/{ledger} {behaviour}"), counters);
                continue;
            }
            let ways = report.byzantine.entry(name).or_default();
            *ways += &format!("{}{behaviour}", if ways.is_empty() { "" } else { ", " });
            for (deed, count) in counters {
                *report.counters.entry(name).or_default().entry(deed).or_default() += count;
            }
        }
        for (episode, times) in cluster.episodes.iter().zip(&times) {
            let Some(began_us) = times.began_us else { continue };
            episode.captured().for_each(|it| _ = report.captured_us.entry(it).or_insert(began_us));
            for &replica in episode.who.iter().filter(|&&it| episode.captures(it)) {
                report.byzantine.entry(replica).or_insert("captured".into());
            }
        }
        report
    }
}

/// Tolerance is judged by the script, so that two faults that end together do so exactly; the clock
/// then starts when the last episode that was to end at that moment really did.
fn recoveries(
    episodes: &[Episode],
    times: &[Times],
    needed: impl Fn(Duration) -> Vec<NodeName>,
) -> Vec<u64> {
    let mut ends = BTreeMap::new();
    for (episode, times) in episodes.iter().zip(times) {
        if let Some((end, ended_us)) = episode.end.zip(times.ended_us) {
            let latest = ends.entry(end).or_insert(ended_us);
            *latest = ended_us.max(*latest);
        }
    }
    let tolerable = |&time: &_| {
        let in_force: Vec<_> = episodes.iter().filter(|it| it.covers(time)).collect();
        tolerates(&needed(time), &in_force)
    };
    // A fault that ends beyond tolerance shares the clock of the next one that ends within it.
    ends.into_iter().filter(|(end, _)| tolerable(end)).map(|(_, ended_us)| ended_us).collect()
}

/// The nodes that the network counts on at `time`. A captured ledger's lanes need not move.
fn needed(cluster: &Cluster, rotations: &[Rotation], time: Duration) -> Vec<NodeName> {
    let mut needed = rotation::sitting(&cluster.founders, rotations, time);
    needed.retain(|&node| !cluster.episodes.iter().any(|it| it.covers(time) && it.captures(node)));
    needed
}

fn describe(action: &Action) -> String {
    match action {
        Action::Kill(Disk::Kept) => "kill".into(),
        Action::Kill(Disk::Empty) => "kill, empty disk".into(),
        Action::Kill(Disk::Damaged) => "kill, damaged disk".into(),
        Action::Kill(Disk::Stale(age)) => format!("kill, disk {age:?} stale"),
        Action::Failover { comes_back: false } => "failover".into(),
        Action::Failover { comes_back: true } => "failover, and the old primary returns".into(),
        Action::Pause => "pause".into(),
        Action::Partition { one_way: false, .. } => "partition".into(),
        Action::Partition { one_way: true, .. } => "partition, one way".into(),
        Action::Delay { by, jitter, .. } if jitter.is_zero() => format!("delay {by:?}"),
        Action::Delay { by, jitter, .. } => format!("delay {by:?}, jitter {jitter:?}"),
        Action::Throttle(_) => "throttle".into(),
        Action::Byzantine(..) => "byzantine".into(),
        Action::Abuse(_) => "abuse".into(),
        Action::Capture(_) => "capture".into(),
        Action::Rotate => "rotate".into(),
        Action::Join(_) => "join".into(),
        Action::Switch => "switch".into(),
    }
}
