//! Estimates how long a lane's backlog will take. There is an estimate only while the lane moves at a
//! steady pace, and only if it holds whether or not the lane inherits the capacity that other lanes free.

use std::sync::Arc;

use tidewater_protocol::{Header, Lane};

use super::header_cache::HeaderCache;
use super::{LedgerSnapshot, applied, sent};
use crate::{LaneHealth, Observer};

/// A pace is measured over two windows in a row. Each is a twentieth of the time to be predicted,
/// within these bounds.
const SHORTEST_WINDOW_MS: u64 = 1000;
const LONGEST_WINDOW_MS: u64 = 5000;
const WINDOWS_PER_ESTIMATE: u64 = 20;
/// The greatest ratio between the rates of the two windows.
const STEADY: f64 = 1.5;
/// The greatest ratio between the longest and the shortest time that the backlog may take.
const CERTAIN: f64 = 2.0;
/// The least part of a lane's rate that must go to its backlog. A smaller difference is mostly noise.
const LEAST_GAIN: f64 = 1.0 / 3.0;

/// The steady rates of a lane, in messages per second.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// What the destination applies from this lane.
    pub applied: f64,
    /// What the source adds to it.
    pub sent: f64,
    /// What the destination applies from all its sources.
    pub of_all_lanes: f64,
}

impl Pace {
    /// The time until so many `messages` are applied, whatever waits on the other lanes.
    pub fn ms_to_apply(self, messages: u64) -> Option<u64> {
        estimate_ms(messages as f64 / self.of_all_lanes, messages as f64 / self.applied)
    }

    /// The rate at which the backlog shrinks, if it clearly does.
    fn gain(self) -> Option<f64> {
        Some(self.applied - self.sent).filter(|gain| *gain >= LEAST_GAIN * self.applied)
    }
}

/// A time between two bounds in seconds, if those are close.
fn estimate_ms(shortest: f64, longest: f64) -> Option<u64> {
    (longest <= CERTAIN * shortest).then(|| ((shortest * longest).sqrt() * 1000.0) as u64)
}

/// The rate over three samples of a time and a count, if it was the same before and after the second.
fn steady_rate([first, second, third]: [(u64, u64); 3], window_ms: u64) -> Option<f64> {
    let rate = |(began_ms, from): (u64, u64), (ended_ms, to): (u64, u64)| {
        // A short span means that the ledger made no blocks for most of the window.
        let span_ms = ended_ms.checked_sub(began_ms).filter(|it| *it >= window_ms / 2)?;
        Some(to.saturating_sub(from) as f64 * 1000.0 / span_ms as f64)
    };
    let (earlier, later) = (rate(first, second)?, rate(second, third)?);
    let is_steady = later > 0.0 && earlier.max(later) <= STEADY * earlier.min(later);
    rate(first, third).filter(|_| is_steady)
}

/// Sets the time that is left on each of the `lanes` whose backlog shrinks.
pub fn estimate(lanes: &mut [LaneHealth]) {
    // For each moving lane with a backlog: its gain, and the seconds after which it needs that no more.
    let demand = |lane: &LaneHealth| {
        let backlog = lane.backlog.filter(|_| lane.is_delayed())? as f64;
        Some(match lane.pace {
            Some(pace) => pace.gain().map(|gain| (lane.destination, gain, backlog / gain))?,
            None => (lane.destination, lane.rate?, 0.0),
        })
    };
    let mut demands = Vec::from_iter(lanes.iter().filter_map(demand));
    demands.sort_by_key(|it| it.0);
    for lane in lanes.iter_mut().filter(|it| it.pace.is_some()) {
        let Some((destination, _, longest)) = demand(lane) else { continue };
        let first = demands.partition_point(|it| it.0 < destination);
        let sharing = demands[first..].iter().take_while(|it| it.0 == destination);
        // Processor sharing: the lanes that end sooner leave their capacity to the others.
        let work: f64 = sharing.clone().map(|(_, gain, alone)| gain * alone.min(longest)).sum();
        lane.left_ms = estimate_ms(work / sharing.map(|it| it.1).sum::<f64>(), longest);
    }
}

/// The first header of the last `span_ms` before `tip`.
async fn since(chain: &HeaderCache, tip: &Arc<Header>, span_ms: u64) -> Option<Arc<Header>> {
    chain.first(tip, |it| it.time_ms >= tip.time_ms.saturating_sub(span_ms)).await
}

impl Observer {
    /// Measures the pace of `lane`, whose backlog takes about `guess_ms`. `None` unless it is steady.
    pub(super) async fn pace(
        &self,
        lane: Lane,
        [from, to]: [&LedgerSnapshot; 2],
        guess_ms: u64,
    ) -> Option<Pace> {
        let window_ms =
            (guess_ms / WINDOWS_PER_ESTIMATE).clamp(SHORTEST_WINDOW_MS, LONGEST_WINDOW_MS);
        (to.block_age_ms() < window_ms).then_some(())?;
        let (outbox, inbox) = self.ends(lane).ok()?;
        let first = since(inbox, &to.tip, 2 * window_ms).await?;
        let second = since(inbox, &to.tip, window_ms).await?;
        let samples = [&first, &second, &to.tip].map(|it| (it.time_ms, applied(it, lane.source)));
        let rate = steady_rate(samples, window_ms)?;
        let total = |it: &Header| it.applied.iter().map(|head| head.size as f64).sum::<f64>();
        let share = (samples[2].1 - samples[0].1) as f64 / (total(&to.tip) - total(&first));
        let earlier = since(outbox, &from.tip, 2 * window_ms).await?;
        let arrived =
            sent(&from.tip, lane.destination).saturating_sub(sent(&earlier, lane.destination));
        let span_ms = from.tip.time_ms.saturating_sub(earlier.time_ms).max(window_ms);
        let sent = arrived as f64 * 1000.0 / span_ms as f64;
        Some(Pace { applied: rate, sent, of_all_lanes: rate / share })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_has_a_pace_only_while_it_moves_as_fast_as_it_did_before() {
        let rate = |samples| steady_rate(samples, 1000);
        assert_eq!(rate([(0, 0), (1000, 900), (2000, 2000)]), Some(1000.0));
        let just_resumed = [(0, 0), (1000, 0), (2000, 50_000)];
        let just_stopped = [(0, 0), (1000, 1000), (2000, 1100)];
        let without_blocks = [(1900, 0), (1900, 0), (2000, 5000)];
        let idle = [(0, 7), (1000, 7), (2000, 7)];
        assert_eq!([just_resumed, just_stopped, without_blocks, idle].map(rate), [None; 4]);
    }

    /// The time left on lanes into one ledger that each apply 100 a second, by backlog and arrivals.
    fn left_ms<const N: usize>(lanes: [(u64, f64); N]) -> [Option<u64>; N] {
        let mut lanes = lanes.map(|(backlog, sent)| LaneHealth {
            backlog: Some(backlog),
            oldest_ms: Some(60_000),
            pace: Some(Pace { applied: 100.0, sent, of_all_lanes: 100.0 * N as f64 }),
            ..Default::default()
        });
        estimate(&mut lanes);
        lanes.map(|it| it.left_ms)
    }

    #[test]
    fn new_messages_lengthen_a_drain_and_a_backlog_that_hardly_shrinks_has_no_end() {
        let alone = |sent| left_ms([(1000, sent)])[0];
        assert_eq!([0.0, 50.0, 90.0, 200.0].map(alone), [Some(10_000), Some(20_000), None, None]);
    }

    #[test]
    fn a_lane_that_may_soon_inherit_the_capacity_of_others_has_no_estimate() {
        assert_eq!(left_ms([(1000, 0.0); 3]), [Some(10_000); 3]);
        let uneven = left_ms([(100, 0.0), (100, 0.0), (9000, 0.0)]);
        assert_eq!(uneven, [Some(1000), Some(1000), None]);
    }
}
