//! A courier delivers everything, and seldom twice. All times here are on the stage's own clock.

use std::{collections::BTreeSet, time::Duration};

use tidewater_net::{CheckpointUpdate, InboundLane};
use tidewater_protocol::{
    Delivery, LedgerId, Nodes, Submission,
    testing::{Testnet, adoption, committee, finalize},
};
use tidewater_relayer::{DeliveryScheduler, Errand, Grant};

use crate::stage::{LANE, Mood, STEP, Stage};

const SECOND: Duration = Duration::from_secs(1);
const BACKLOG: u64 = 300_000;

#[test]
fn a_delivery_leaves_with_its_certificate_and_waits_for_no_cursor() {
    let mut stage = Stage::new(1);
    [3, 4, 5].into_iter().for_each(|messages| stage.publish(messages));
    assert_eq!(stage.ranges(), [0..3, 3..7, 7..12]);
    stage.run(3 * SECOND);
    assert!(stage.is_drained());
    assert_eq!((stage.uploads.len(), stage.reads), (3, 0));
}

#[test]
fn racing_couriers_make_identical_deliveries() {
    let mut stage = Stage::new(3);
    for _ in 0..10 {
        stage.publish(7);
        stage.run(STEP);
    }
    assert_eq!(stage.deliveries().map(Delivery::id).collect::<BTreeSet<_>>().len(), 10);
}

#[test]
fn checkpoints_without_a_certificate_are_bridged_without_a_read() {
    let mut stage = Stage::new(1);
    stage.publish(3);
    for messages in [5, 0, 9] {
        let (finalized, _) = stage.cut(messages);
        stage.couriers[0].on_finalized(stage.now, finalized);
    }
    stage.publish(2);
    stage.drain();
    assert_eq!((stage.ranges(), stage.reads), (vec![0..3, 3..19], 0));
}

#[test]
fn a_checkpoint_that_the_stream_skipped_is_read() {
    let mut stage = Stage::new(1);
    stage.cut(5);
    stage.publish(2);
    assert!(stage.drain() <= 3 * STEP);
    assert_eq!(stage.ranges(), [5..7, 0..5]);
}

#[test]
fn an_early_certificate_waits_for_its_messages_but_not_for_long() {
    let mut stage = Stage::new(1);
    let (finalized, certified) = stage.cut(5);
    stage.couriers[0].on_certified(stage.now, certified);
    stage.run(2 * STEP);
    stage.couriers[0].on_finalized(stage.now, finalized);
    stage.drain();
    assert_eq!(stage.reads, 0);

    for _ in 0..20 {
        let (_, certified) = stage.cut(5);
        stage.couriers[0].on_certified(stage.now, certified);
        stage.run(4 * STEP);
    }
    assert!(stage.client.cursor().0 >= 80, "a withheld stream must not hold the lane");
}

#[test]
fn the_lanes_that_are_ready_share_a_bundle_and_wait_for_no_other() {
    let (net, to) = (Testnet::new(4, 4), LedgerId(0));
    let mut courier = DeliveryScheduler::new(&net.genesis);
    for id in [1, 2, 3].map(LedgerId) {
        let (cursor, era, epoch, acknowledged, frozen, paused) = Default::default();
        let lane = InboundLane { source: id, cursor, era, epoch, acknowledged, frozen, paused };
        courier.on_inbound(to, lane);
        let mut source = net.source(id);
        source.send(to, b"body");
        let header = source.cut();
        let finality = finalize(&header).verify(&net.genesis).unwrap();
        let excerpts = vec![source.excerpt(to, 0..1, 1)];
        courier.on_finalized(STEP, CheckpointUpdate { finality, growth: None, excerpts });
        if id != LedgerId(2) {
            let certificate = source.certify(&header.checkpoint());
            courier.on_certified(STEP, certificate.verify(source.committee()).unwrap());
        }
    }
    let errands = courier.poll(STEP);
    let [Errand::Bundle { deliveries, .. }] = &errands[..] else {
        panic!("{errands:?}");
    };
    assert_eq!(Vec::from_iter(deliveries.iter().map(|it| it.lane().source.0)), [1, 3]);
}

#[test]
fn a_lost_upload_is_sent_again() {
    let mut stage = Stage::new(1);
    stage.publish(3);
    stage.mood = Mood::Down;
    stage.run(STEP);
    stage.mood = Mood::Honest;
    assert!(stage.drain() < SECOND / 2);
}

#[test]
fn a_rival_who_nibbles_does_not_put_off_the_hedge() {
    let mut stage = Stage::new(1);
    stage.publish(500);
    stage.mood = Mood::Down;
    stage.run(STEP);
    stage.mood = Mood::Honest;
    let checkpoint = stage.source.header.checkpoint();
    for sequence in 0..25 {
        let nibble = stage.source.delivery(&checkpoint, LANE.destination, sequence..sequence + 1);
        stage.take(Submission::Delivery(nibble));
        stage.run(4 * STEP);
    }
    assert!(stage.is_drained());
}

#[test]
fn links_between_continents_cause_no_second_upload() {
    let mut stage = Stage::new(1);
    stage.latency = Duration::from_millis(110);
    for _ in 0..100 {
        stage.publish(50);
        stage.run(5 * STEP);
    }
    stage.drain();
    assert_eq!(stage.uploaded_messages(), stage.size());
}

#[test]
fn eight_couriers_share_a_backlog() {
    let race = |couriers| {
        let mut stage = Stage::new(couriers);
        stage.publish(BACKLOG);
        (stage.drain(), stage.uploaded_messages())
    };
    let ((time_alone, alone), (time_together, together)) = (race(1), race(8));
    assert_eq!((alone, together), (BACKLOG, BACKLOG));
    assert!(time_together <= time_alone);
}

#[test]
fn a_slow_destination_is_not_buried_in_second_uploads() {
    let mut stage = Stage::new(8);
    stage.mood = Mood::Slow;
    stage.publish(100_000);
    stage.run(10 * SECOND);
    let probes = 8 * 10 * 32;
    assert!(stage.uploaded_messages() <= 100_000 + probes, "{}", stage.uploaded_messages());
}

#[test]
fn a_distant_courier_overtakes_the_traffic_and_goes_live_again() {
    let mut stage = Stage::new(1);
    stage.latency = Duration::from_millis(110);
    stage.publish(100_000);
    let mut traffic = |checkpoints| {
        for _ in 0..checkpoints {
            stage.publish(200);
            stage.run(10 * STEP);
        }
        stage.reads
    };
    assert_eq!(traffic(140), traffic(20));
    assert!(stage.drain() <= stage.latency);
}

#[test]
fn a_destination_that_is_down_gets_only_probes() {
    let mut stage = Stage::new(1);
    stage.mood = Mood::Down;
    stage.publish(BACKLOG);
    stage.run(20 * SECOND);
    assert!(stage.uploaded_messages() <= 20 * 32);
    stage.mood = Mood::Honest;
    assert!(stage.drain() < SECOND);
}

#[test]
fn live_traffic_is_not_poured_into_a_destination_that_is_down() {
    let mut stage = Stage::new(1);
    stage.mood = Mood::Down;
    for _ in 0..100 {
        stage.publish(100);
        stage.run(10 * STEP);
    }
    assert!(stage.uploads.len() < 20);
    stage.mood = Mood::Honest;
    assert!(stage.drain() < SECOND / 4);
}

#[test]
fn hoarded_claims_cost_a_hedge() {
    let mut stage = Stage::new(1);
    stage.publish(100_000);
    while stage.grant(100_000) != Grant::Nothing {}
    assert!(stage.drain() < 2 * SECOND);
}

#[test]
fn a_replica_that_grants_nothing_cannot_hold_a_backlog() {
    let mut stage = Stage::new(1);
    stage.mood = Mood::Stingy;
    stage.publish(BACKLOG);
    assert!(stage.drain() < 8 * SECOND);
}

#[test]
fn an_acknowledgement_travels_alone_once_when_the_lane_is_idle() {
    let mut stage = Stage::new(1);
    stage.source.applied[LANE.destination.index()] = 9;
    stage.publish(0);
    stage.run(5 * SECOND);
    assert_eq!((stage.client.acknowledged(), stage.uploads.len()), (9, 1));
}

#[test]
fn a_destination_that_was_away_follows_every_handover_in_order() {
    let mut stage = Stage::new(1);
    stage.mood = Mood::Down;
    for first in 1..=3 {
        stage.publish(10);
        let handover = stage.source.hand_over(&committee(first..first + 4));
        stage.couriers[0].on_handover(handover);
        stage.run(SECOND);
    }
    stage.publish(10);
    stage.mood = Mood::Honest;
    assert!(stage.drain() < SECOND);
    assert_eq!(stage.client.epoch().0, 3);
}

#[test]
fn a_recovery_makes_a_courier_forget_the_handovers_and_heights_of_the_losing_branch() {
    let mut stage = Stage::new(1);
    stage.mood = Mood::Down;
    let net = Testnet::new(4, 2);
    let mut losing = net.source(LANE.source);
    for first in 1..=2 {
        stage.couriers[0].on_handover(losing.hand_over(&committee(first..first + 4)));
    }
    let checkpoint = losing.cut().checkpoint();
    let certified = losing.certify(&checkpoint).verify(losing.committee()).unwrap();
    stage.couriers[0].on_certified(stage.now, certified);

    let recovery = stage.source.recover(&committee(4..8));
    stage.couriers[0].on_recovery(LANE.source, recovery.recovery.era);
    let sent = stage.source.tree(LANE.destination);
    let cursor = stage.client.cursor().0;
    let applied = (0..cursor).filter_map(|index| sent.node(0, index)).collect();
    let resumption = stage.source.resumption(LANE.destination, cursor, &applied);
    let adoption = adoption(LANE.destination, &recovery, resumption);
    stage.client.adopt(&adoption, &net.genesis).unwrap();
    stage.mood = Mood::Honest;
    stage.publish(10);
    stage.run(SECOND);
    assert!(stage.is_drained());
    assert!(!stage.uploads.iter().any(|upload| matches!(upload, Submission::Handover(_))));
}

#[test]
fn a_paused_lane_costs_no_uploads_or_reads_and_drains_when_it_resumes() {
    let mut stage = Stage::new(2);
    stage.paused = Some(tidewater_protocol::Pause::Governors);
    stage.run(SECOND);
    [5, 30_000].into_iter().for_each(|messages| stage.publish(messages));
    stage.run(60 * SECOND);
    assert_eq!((stage.uploads.len(), stage.reads), (0, 0));
    stage.paused = None;
    stage.drain();
}
