//! How much of a message's latency a scenario's faults explain. It follows from the file alone.
//!
//! Faults within what the network tolerates explain nothing, and a slow node counts as a failed one.
//! Beyond that, a needed node's delay explains a fixed multiple of itself, and an outage explains
//! the wait for its end and for its backlog. `testing/scenarios/README.md` states the same rules.

use std::time::Duration;

use tidewater_net::NodeName;

use super::tolerance::tolerates;
use crate::scenario::{Action, Episode};

/// The grain of the calculation.
const STEP: Duration = Duration::from_millis(250);
/// A node counts as failed for this long after its fault, while it catches up.
const CATCH_UP: Duration = Duration::from_secs(3);
/// How often a message may wait for one slow link or disk: two blocks and a certificate, with queueing.
const SLOW_STEPS: u32 = 16;

/// The allowance for the messages scheduled in each second of phases that last `length`.
/// `needed` gives the nodes that the network counts on at a moment.
pub fn by_second(
    episodes: &[Episode],
    length: Duration,
    needed: impl Fn(Duration) -> Vec<NodeName>,
) -> Vec<Duration> {
    let last_end = episodes.iter().filter_map(|it| it.end).fold(length, Duration::max);
    let moments = (0..).map(|step| STEP * step).take_while(|&it| it <= last_end + CATCH_UP);
    let waits = Vec::from_iter(moments.map(|time| (time, wait(episodes, &needed(time), time))));

    // Each stretch of one wait: when it begins and ends, and the wait, which is `None` in an outage.
    let stretches = waits.chunk_by(|a, b| a.1 == b.1).map(|stretch| {
        let (start, lasts) = (stretch[0].0, STEP * stretch.len() as u32);
        match stretch[0].1 {
            Some(wait) => (start, start + lasts + wait, Some(wait)),
            // A backlog must drain at twice the rate at which it grew.
            None => (start, start + lasts * 3 / 2, None),
        }
    });
    let stretches = Vec::from_iter(stretches);
    let allowance = |second| {
        // A message may be on its way for a second, and may meet one fault while it waits for another.
        let scheduled = Duration::from_secs(second);
        let done = stretches.iter().fold(scheduled, |done, &(start, end, wait)| match wait {
            _ if end <= scheduled || start > done + Duration::from_secs(2) => done,
            Some(wait) => done + wait,
            None => done.max(end),
        });
        done - scheduled
    };
    (0..length.as_secs_f64().ceil() as u64).map(allowance).collect()
}

/// What slow nodes add to a message at `time`, or `None` if the network need not deliver then.
fn wait(episodes: &[Episode], needed: &[NodeName], time: Duration) -> Option<Duration> {
    let is_felt =
        |it: &&Episode| it.start <= time && it.end.is_none_or(|end| time < end + CATCH_UP);
    let felt = || episodes.iter().filter(is_felt);
    let tolerates_if_failed = |is_failed: fn(&Episode) -> bool| {
        let played = felt().map(|it| if is_failed(it) { as_failure(it) } else { it.clone() });
        tolerates(needed, &Vec::from_iter(&Vec::from_iter(played)))
    };
    if tolerates_if_failed(|_| true) {
        return Some(Duration::ZERO);
    }
    let waits = felt().filter_map(step_wait).sum::<Duration>() * SLOW_STEPS;
    tolerates_if_failed(|it| step_wait(it).is_none()).then_some(waits)
}

/// What an episode adds to each step, if it leaves its nodes their throughput.
fn step_wait(episode: &Episode) -> Option<Duration> {
    match episode.action {
        Action::Delay { by, jitter, .. } => Some(by + jitter),
        Action::Throttle(it) if it.cpu == 1.0 && it.bytes_per_s.is_none() => Some(it.sync),
        _ => None,
    }
}

/// The episode with its slow links cut, and its slow nodes stopped.
fn as_failure(episode: &Episode) -> Episode {
    let action = match episode.action.clone() {
        Action::Delay { from, .. } => Action::Partition { from, one_way: false },
        Action::Throttle(_) => Action::Pause,
        other => other,
    };
    Episode { action, ..episode.clone() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{scenario::Scenario, seed::Seed};

    /// In milliseconds, for seconds 0, 5, 10 and 19 of a run with faults from second 5 to second 9.
    fn allowances(faults: &[&str]) -> [u128; 4] {
        let mut text = String::from("[[phase]]\nseconds = 20\nrate = 1\n");
        for fault in faults {
            text += &format!("[[fault]]\nat = 5\nseconds = 4\n{}\n", fault.replace("; ", "\n"));
        }
        let scenario = text.parse::<Scenario>().unwrap();
        let needed = |_| tidewater_deploy::Shape::default().nodes(&[]);
        let allowances = by_second(&scenario.episodes(Seed(0)), scenario.length(), needed);
        [0, 5, 10, 19].map(|second| allowances[second].as_millis())
    }

    const DEAD: &str = "do = 'kill'; who = ['ledger/0/0']";
    const FAR: &str = "do = 'delay'; who = ['ledger/0/1']; ms = 50";

    #[test]
    fn a_tolerated_fault_explains_nothing_whether_its_node_is_dead_or_slow() {
        assert_eq!([allowances(&[DEAD]), allowances(&[FAR])], [[0; 4]; 2]);
    }

    #[test]
    fn a_slow_node_that_is_needed_explains_a_multiple_of_its_delay() {
        assert_eq!(allowances(&[DEAD, FAR]), [0, 800, 800, 0]);
    }

    #[test]
    fn an_outage_explains_the_wait_for_its_end_and_for_its_backlog() {
        let starved = "do = 'throttle'; who = ['ledger/0/1']; cpu = 0.2";
        assert_eq!(allowances(&[DEAD, starved]), [0, 10_500, 5_500, 0]);
    }
}
