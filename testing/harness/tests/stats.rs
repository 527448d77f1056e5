//! The rules by which a run is counted.

use tidewater_harness::seed::Seed;
use tidewater_harness::stats::{Latency, LoadTimeline, MessageTimes, TrafficGroups};

/// Times in milliseconds. The second second is the measured one.
fn count(recoveries: &[u64], journeys: &[(u16, [u64; 4])]) -> Latency {
    let load_timeline = LoadTimeline {
        start_us: 0,
        measured: std::iter::once(1_000_000..2_000_000).collect(),
        recoveries_us: recoveries.iter().map(|ms| ms * 1000).collect(),
        ..LoadTimeline::default()
    };
    let journey = |&(destination, times): &(u16, [u64; 4])| {
        let [due_us, final_us, applied_us, told_us] = times.map(|ms| ms * 1000);
        MessageTimes {
            lane: (0, destination),
            due_us,
            relay_us: Some((final_us, applied_us)),
            told_us,
        }
    };
    Latency::of(journeys.iter().map(journey), &load_timeline)
}

#[test]
fn latency_goes_by_the_scheduled_time_and_rate_by_the_applied_time() {
    let early = (1, [900, 910, 1500, 1510]);
    let latency = count(&[], &[early, early, (1, [1990, 2100, 2101, 2102])]);
    let relay = latency.final_to_applied.unwrap();
    assert_eq!((relay.count, relay.max_ms, latency.rate), (1, 1.0, Some(2.0)));
    assert!((112.0..112.2).contains(&latency.end_to_end.unwrap().max_ms));
}

#[test]
fn the_worst_lane_has_carried_a_hundred_messages() {
    let mut journeys = vec![(1, [1000, 1000, 1001, 1001]); 100];
    journeys.extend([(2, [1000, 1000, 1900, 1900]); 99]);
    assert_eq!(count(&[], &journeys).worst_lane.unwrap().0, "0/1");
}

#[test]
fn a_recovery_waits_for_all_that_was_final_at_its_start_and_nothing_else() {
    let journeys =
        [(1, [0, 100, 1500, 1500]), (1, [0, 1100, 1200, 1200]), (1, [0, 4001, 9000, 9000])];
    assert_eq!(count(&[1250, 500, 4000], &journeys).recoveries_s, [1.0, 0.25, 0.0]);
}

#[test]
fn sql_http_and_bystanders_each_count_their_own_messages() {
    let scenario = "network = { ledgers = 4, kinds = ['postgres', 'postgres'], standbys = 1, gateways = 1 }
        phase = [{ seconds = 1, rate = 1, measured = false }, { seconds = 1, rate = 1 }, { seconds = 1, rate = 1, measured = false }]
        fault = [{ at = 2, do = 'failover', who = ['ledger/1'] }, { at = 2, do = 'kill', who = ['ledger/3/2'] }]";
    let load_timeline = LoadTimeline {
        measured: std::iter::once(1_000_000..2_000_000).collect(),
        groups: TrafficGroups::of(&scenario.parse().unwrap(), Seed(0)),
        ..LoadTimeline::default()
    };
    // Each has its lane, the second in which it was due, and how many microseconds it took.
    let messages = [
        ((0, 2), 0, 900),
        ((0, 2), 1, 100),
        ((2, 0), 1, 200),
        ((2, 0), 2, 300),
        ((0, 1), 2, 700),
        ((3, 2), 2, 800),
    ];
    let journeys = messages.into_iter().map(|(lane, second, took_us)| {
        let due_us = second * 1_000_000;
        MessageTimes { lane, due_us, relay_us: None, told_us: due_us + took_us }
    });
    let latency = Latency::of(journeys, &load_timeline);
    let figures = [latency.over_sql, latency.over_http].map(|it| it.unwrap().p99_ms);
    assert_eq!((figures, latency.bystander_p99_ms), ([0.1, 0.2], Some(0.3)));
}
