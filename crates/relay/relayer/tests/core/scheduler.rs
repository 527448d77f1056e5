//! The scheduler delivers every message, and seldom twice. All times are simulated.

use std::{collections::BTreeSet, time::Duration};

use tidewater_connector::{CheckpointUpdate, InboundLane};
use tidewater_protocol::{
    Delivery, Era, LedgerId, Nodes, Sequence, Submission,
    testing::{Testnet, adoption, finalize},
};
use tidewater_relayer::{Action, ClaimResponse, DeliveryScheduler};

use crate::simulated_lane::{DestinationBehaviour, LANE, STEP, SimulatedLane};

const SECOND: Duration = Duration::from_secs(1);
const BACKLOG: u64 = 300_000;

#[test]
fn a_delivery_leaves_with_its_certificate_and_waits_for_no_cursor() {
    let mut sim = SimulatedLane::new(1);
    [3, 4, 5].into_iter().for_each(|messages| sim.publish(messages));
    assert_eq!(sim.ranges(), [0..3, 3..7, 7..12]);
    sim.run(3 * SECOND);
    assert!(sim.is_drained());
    assert_eq!((sim.uploads.len(), sim.reads), (3, 0));
}

#[test]
fn no_message_is_read_or_uploaded_for_an_evm_chain() {
    let mut sim = SimulatedLane::to_kind(1, tidewater_protocol::LedgerKind::Evm);
    sim.publish(3);
    sim.run(3 * SECOND);
    assert_eq!((sim.uploads.len(), sim.reads, sim.schedulers[0].pending_messages()), (0, 0, 3));
}

#[test]
fn competing_relayers_make_identical_deliveries() {
    let mut sim = SimulatedLane::new(3);
    for _ in 0..10 {
        sim.publish(7);
        sim.run(STEP);
    }
    assert_eq!(sim.deliveries().map(Delivery::id).collect::<BTreeSet<_>>().len(), 10);
}

#[test]
fn checkpoints_without_a_certificate_are_bridged_without_a_read() {
    let mut sim = SimulatedLane::new(1);
    sim.publish(3);
    for messages in [5, 0, 9] {
        let (finalized, _) = sim.cut(messages);
        sim.schedulers[0].on_finalized(sim.now, finalized);
    }
    sim.publish(2);
    sim.drain();
    assert_eq!((sim.ranges(), sim.reads), (vec![0..3, 3..19], 0));
}

#[test]
fn a_checkpoint_that_the_stream_skipped_is_read() {
    let mut sim = SimulatedLane::new(1);
    sim.cut(5);
    sim.publish(2);
    assert!(sim.drain() <= 3 * STEP);
    assert_eq!(sim.ranges(), [5..7, 0..5]);
}

#[test]
fn an_early_certificate_waits_for_its_messages_but_not_for_long() {
    let mut sim = SimulatedLane::new(1);
    let (finalized, certified) = sim.cut(5);
    sim.schedulers[0].on_certified(sim.now, certified);
    sim.run(2 * STEP);
    sim.schedulers[0].on_finalized(sim.now, finalized);
    sim.drain();
    assert_eq!(sim.reads, 0);

    for _ in 0..20 {
        let (_, certified) = sim.cut(5);
        sim.schedulers[0].on_certified(sim.now, certified);
        sim.run(4 * STEP);
    }
    assert!(sim.client.cursor().0 >= 80, "a withheld stream must not hold the lane");
}

#[test]
fn the_lanes_that_are_ready_share_a_bundle_and_wait_for_no_other() {
    let (net, to) = (Testnet::new(4, 4), LedgerId(0));
    let mut scheduler = DeliveryScheduler::new(&net.genesis);
    for id in [1, 2, 3].map(LedgerId) {
        scheduler.on_inbound(to, InboundLane { source: id, ..InboundLane::default() });
        let mut source = net.source(id);
        source.send(to, b"body");
        let header = source.cut();
        let finality = finalize(&header).verify(&net.genesis).unwrap();
        let batches = vec![source.batch(to, 0..1, 1)];
        scheduler
            .on_finalized(STEP, CheckpointUpdate { finality, consistency_proofs: None, batches });
        if id != LedgerId(2) {
            let certificate = source.certify(&header.checkpoint());
            scheduler.on_certified(STEP, certificate.verify(source.committee()).unwrap());
        }
    }
    let actions = scheduler.poll(STEP);
    let [Action::Bundle { deliveries, .. }] = &actions[..] else {
        panic!("{actions:?}");
    };
    assert_eq!(Vec::from_iter(deliveries.iter().map(|it| it.lane().source.0)), [1, 3]);
}

#[test]
fn a_lost_upload_is_sent_again() {
    let mut sim = SimulatedLane::new(1);
    sim.publish(3);
    sim.behaviour = DestinationBehaviour::Down;
    sim.run(STEP);
    sim.behaviour = DestinationBehaviour::Honest;
    assert!(sim.drain() < SECOND / 2);
}

#[test]
fn a_relayer_that_delivers_single_messages_does_not_delay_retransmission() {
    let mut sim = SimulatedLane::new(1);
    sim.publish(500);
    sim.behaviour = DestinationBehaviour::Down;
    sim.run(STEP);
    sim.behaviour = DestinationBehaviour::Honest;
    let checkpoint = sim.source.header.checkpoint();
    for sequence in 0..25 {
        let one_message =
            sim.source.delivery(&checkpoint, LANE.destination, sequence..sequence + 1);
        sim.take(Submission::Delivery(one_message));
        sim.run(4 * STEP);
    }
    assert!(sim.is_drained());
}

#[test]
fn links_between_continents_cause_no_second_upload() {
    let mut sim = SimulatedLane::new(1);
    sim.latency = Duration::from_millis(110);
    for _ in 0..100 {
        sim.publish(50);
        sim.run(5 * STEP);
    }
    sim.drain();
    assert_eq!(sim.uploaded_messages(), sim.size());
}

#[test]
fn eight_relayers_share_a_backlog() {
    let race = |schedulers| {
        let mut sim = SimulatedLane::new(schedulers);
        sim.publish(BACKLOG);
        (sim.drain(), sim.uploaded_messages())
    };
    let ((time_alone, alone), (time_together, together)) = (race(1), race(8));
    assert_eq!((alone, together), (BACKLOG, BACKLOG));
    assert!(time_together <= time_alone);
}

#[test]
fn a_distant_relayer_carries_more_than_four_chunks_in_each_two_round_trips() {
    let mut sim = SimulatedLane::new(1);
    sim.latency = Duration::from_millis(110);
    sim.publish(BACKLOG);
    let (time, chunks) = (sim.drain(), sim.reads as u32);
    assert!(time < sim.latency * chunks * 2 / 3, "{time:?} for {chunks} chunks");
}

#[test]
fn a_slow_destination_gets_few_duplicate_uploads() {
    let mut sim = SimulatedLane::new(8);
    sim.behaviour = DestinationBehaviour::Slow;
    sim.publish(100_000);
    sim.run(10 * SECOND);
    let probes = 8 * 10 * 32;
    assert!(sim.uploaded_messages() <= 100_000 + probes, "{}", sim.uploaded_messages());
}

#[test]
fn a_distant_relayer_catches_up_with_the_traffic_and_stops_reading() {
    let mut sim = SimulatedLane::new(1);
    sim.latency = Duration::from_millis(110);
    sim.publish(100_000);
    let mut traffic = |checkpoints| {
        for _ in 0..checkpoints {
            sim.publish(200);
            sim.run(10 * STEP);
        }
        sim.reads
    };
    assert_eq!(traffic(140), traffic(20));
    assert!(sim.drain() <= sim.latency);
}

#[test]
fn a_destination_that_is_down_gets_only_probes() {
    let mut sim = SimulatedLane::new(1);
    sim.behaviour = DestinationBehaviour::Down;
    sim.publish(BACKLOG);
    sim.run(20 * SECOND);
    assert!(sim.uploaded_messages() <= 20 * 32);
    sim.behaviour = DestinationBehaviour::Honest;
    assert!(sim.drain() < SECOND);
}

#[test]
fn few_new_messages_are_uploaded_to_a_destination_that_is_down() {
    let mut sim = SimulatedLane::new(1);
    sim.behaviour = DestinationBehaviour::Down;
    for _ in 0..100 {
        sim.publish(100);
        sim.run(10 * STEP);
    }
    assert!(sim.uploads.len() < 20);
    sim.behaviour = DestinationBehaviour::Honest;
    assert!(sim.drain() < SECOND / 4);
}

#[test]
fn unused_claims_cost_one_retransmission_timeout() {
    let mut sim = SimulatedLane::new(1);
    sim.publish(100_000);
    while sim.claim(100_000) != ClaimResponse::Nothing {}
    assert!(sim.drain() < 2 * SECOND);
}

#[test]
fn a_replica_that_grants_nothing_cannot_hold_a_backlog() {
    let mut sim = SimulatedLane::new(1);
    sim.behaviour = DestinationBehaviour::NeverAssigns;
    sim.publish(BACKLOG);
    assert!(sim.drain() < 8 * SECOND);
}

#[test]
fn an_acknowledgement_travels_alone_once_when_the_lane_is_idle() {
    let mut sim = SimulatedLane::new(1);
    sim.source.applied[LANE.destination.index()].size = 9;
    sim.publish(0);
    sim.run(5 * SECOND);
    assert_eq!((sim.client.acknowledged(), sim.uploads.len()), (9, 1));
}

#[test]
fn a_connector_gets_each_acknowledgement_at_once_and_only_once() {
    let mut sim = SimulatedLane::to_kind(1, tidewater_protocol::LedgerKind::Connector);
    for (uploads, count) in (1..).zip([9, 12]) {
        sim.source.applied[LANE.destination.index()].size = count;
        sim.publish(0);
        sim.run(SECOND / 5);
        assert_eq!((sim.client.acknowledged(), sim.uploads.len()), (count, uploads));
    }
    sim.run(5 * SECOND);
    assert_eq!(sim.uploads.len(), 2);
}

#[test]
fn a_destination_that_was_away_follows_every_handover_in_order() {
    let mut sim = SimulatedLane::new(1);
    sim.behaviour = DestinationBehaviour::Down;
    for first in 1..=3 {
        sim.publish(10);
        let handover = sim.source.hand_over(&Testnet::new(4, 2).committee(first..first + 4));
        sim.schedulers[0].on_handover(handover);
        sim.run(SECOND);
    }
    sim.publish(10);
    sim.behaviour = DestinationBehaviour::Honest;
    assert!(sim.drain() < SECOND);
    assert_eq!(sim.client.epoch().0, 3);
}

#[test]
fn a_recovery_makes_the_scheduler_forget_the_handovers_and_heights_of_the_losing_branch() {
    let mut sim = SimulatedLane::new(1);
    sim.behaviour = DestinationBehaviour::Down;
    let net = Testnet::new(4, 2);
    let mut losing = net.source(LANE.source);
    for first in 1..=2 {
        sim.schedulers[0].on_handover(losing.hand_over(&net.committee(first..first + 4)));
    }
    let checkpoint = losing.cut().checkpoint();
    let certified = losing.certify(&checkpoint).verify(losing.committee()).unwrap();
    sim.schedulers[0].on_certified(sim.now, certified);

    let recovery = sim.source.recover(&net.committee(4..8));
    sim.schedulers[0].on_recovery(LANE.source, recovery.recovery.era);
    let sent = sim.source.tree(LANE.destination);
    let cursor = sim.client.cursor().0;
    let applied = (0..cursor).filter_map(|index| sent.node(0, index)).collect();
    let resumption = sim.source.resumption(LANE.destination, cursor, &applied);
    let adoption = adoption(LANE.destination, &recovery, resumption);
    sim.client.adopt(&adoption, &net.genesis).unwrap();
    sim.behaviour = DestinationBehaviour::Honest;
    sim.publish(10);
    sim.run(SECOND);
    assert!(sim.is_drained());
    assert!(!sim.uploads.iter().any(|upload| matches!(upload, Submission::Handover(_))));
}

#[test]
fn a_paused_lane_costs_no_uploads_or_reads_and_drains_when_it_resumes() {
    let mut sim = SimulatedLane::new(2);
    sim.paused = Some(tidewater_protocol::Pause::Governors);
    sim.run(SECOND);
    [5, 30_000].into_iter().for_each(|messages| sim.publish(messages));
    sim.run(60 * SECOND);
    assert_eq!((sim.uploads.len(), sim.reads), (0, 0));
    sim.paused = None;
    sim.drain();
}

#[test]
fn a_busy_source_whose_clock_is_ahead_is_delayed_and_not_stopped() {
    for (excess, messages) in [(SECOND / 10, 4), (SECOND, 4), (SECOND, 400), (3 * SECOND, 4)] {
        let (mut sim, interval) = (SimulatedLane::new(1), SECOND / 10);
        sim.too_early_for = excess;
        let longest_wait = 2 * excess + 3 * SECOND;
        for _ in 0..200 {
            sim.publish(messages);
            sim.run(interval);
            let waited = interval * ((sim.size() - sim.client.cursor().0) / messages) as u32;
            assert!(waited <= longest_wait, "{waited:?}, with an excess of {excess:?}");
        }
    }
}

#[test]
fn a_busy_source_whose_clock_is_ahead_is_delayed_by_the_excess_and_no_more() {
    // The last excess holds more certificates than the relayer keeps.
    for (excess, messages) in [(SECOND / 10, 4), (SECOND, 400), (3 * SECOND, 4), (30 * SECOND, 1)] {
        let (mut sim, interval) = (SimulatedLane::new(1), SECOND / 10);
        (sim.too_early_for, sim.reports_time) = (excess, true);
        sim.run(SECOND);
        for _ in 0..60 + 11 * excess.as_secs() {
            sim.publish(messages);
            sim.run(interval);
            let waited = interval * ((sim.size() - sim.client.cursor().0) / messages) as u32;
            assert!(waited <= excess + 2 * interval, "{waited:?}, with an excess of {excess:?}");
        }
    }
}

#[test]
fn each_recovery_of_a_destination_lets_its_messages_be_read_again_and_nothing_else_does() {
    const ROUNDS: u64 = 400;
    let mut sim = SimulatedLane::new(1);
    sim.source.send(LANE.destination, &vec![0; 1 << 20]);
    let ((finalized, certified), now) = (sim.cut(0), sim.now);
    let batch = sim.source.batch(LANE.destination, 0..1, 1);
    let inbound = |cursor, frozen| InboundLane {
        source: LANE.source,
        cursor: Sequence(cursor),
        epoch: sim.client.epoch(),
        frozen,
        ..InboundLane::default()
    };
    let scheduler = &mut sim.schedulers[0];
    scheduler.on_finalized(now, finalized);
    scheduler.on_certified(now, certified);
    // No time passes, so only refunds can allow more reads.
    let mut is_read_again = |recovered, era| {
        scheduler.on_recovery(recovered, Era(era));
        [true, false]
            .into_iter()
            .for_each(|it| scheduler.on_inbound(LANE.destination, inbound(0, it)));
        let Some(Action::Read(request)) = scheduler.poll(now).pop() else { return false };
        scheduler.on_read(now, request, Some(batch.clone()));
        scheduler.on_inbound(LANE.destination, inbound(1, false));
        scheduler.poll(now);
        true
    };
    assert!((1..=ROUNDS).all(|era| is_read_again(LANE.destination, era)));
    assert!(!(1..=ROUNDS).all(|era| is_read_again(LANE.destination, era)));
}
