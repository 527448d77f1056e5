//! Among many ledgers, a relayer's work follows the traffic and not the number of lanes.

use std::time::Duration;

use tidewater_connector::{CheckpointUpdate, InboundLane};
use tidewater_protocol::{
    Lane, LedgerId, Sequence, Submission,
    testing::{TestSource, Testnet, finalize},
};
use tidewater_relayer::{Action, ConfirmationPlanner, DeliveryScheduler, TICK};

const LEDGERS: u16 = 32;
const HUB: LedgerId = LedgerId(0);
const SECOND: Duration = Duration::from_secs(1);

fn peers() -> impl Iterator<Item = LedgerId> {
    (1..LEDGERS).map(LedgerId)
}

/// A scheduler that knows every cursor, and a certificate of every source.
struct Network {
    net: Testnet,
    sources: Vec<TestSource>,
    scheduler: DeliveryScheduler,
    now: Duration,
}

impl Network {
    fn new() -> Self {
        let net = Testnet::new(1, LEDGERS);
        let ids = Vec::from_iter(net.genesis.ledger_ids());
        let sources = ids.iter().map(|id| net.source(*id)).collect();
        let scheduler = DeliveryScheduler::new(&net.genesis);
        let mut network = Self { net, sources, scheduler, now: Duration::ZERO };
        for &source in &ids {
            let report = InboundLane { source, ..InboundLane::default() };
            ids.iter().for_each(|to| network.scheduler.on_inbound(*to, report));
            network.publish(source, 0);
        }
        assert!(network.run(SECOND).is_empty() && network.scheduler.knows_every_cursor());
        network
    }

    /// Sends the hub some messages, and passes their checkpoint and certificate to the scheduler.
    fn publish(&mut self, from: LedgerId, messages: u64) {
        let source = &mut self.sources[from.index()];
        (0..messages).for_each(|_| _ = source.send(HUB, b"body"));
        let (header, size) = (source.cut(), source.tree(HUB).size());
        let batches =
            Vec::from_iter((messages > 0).then(|| source.batch(HUB, size - messages..size, size)));
        let finality = finalize(&header).verify(&self.net.genesis).unwrap();
        let certified = source.certify(&header.checkpoint()).verify(source.committee()).unwrap();
        let finalized = CheckpointUpdate { finality, consistency_proofs: None, batches };
        self.scheduler.on_finalized(self.now, finalized);
        self.scheduler.on_certified(self.now, certified);
    }

    fn run(&mut self, span: Duration) -> Vec<Action> {
        let (end, mut actions) = (self.now + span, Vec::new());
        while self.now < end {
            actions.extend(self.scheduler.poll(self.now));
            self.now += TICK;
        }
        actions
    }

    /// Lets every peer send the hub a message in each of so many rounds.
    fn rounds(&mut self, count: usize) -> Vec<Action> {
        let round = |_| {
            peers().for_each(|peer| self.publish(peer, 1));
            self.run(SECOND / 4)
        };
        (0..count).flat_map(round).collect()
    }

    /// The lengths of the deliveries in the next poll, which must hold one bundle and nothing else.
    fn next_bundle(&mut self) -> Vec<usize> {
        let actions = self.run(TICK);
        let [Action::Bundle { deliveries, .. }] = &actions[..] else { panic!("{actions:?}") };
        deliveries.iter().map(|it| it.batch.messages.len()).collect()
    }
}

#[test]
fn only_the_lane_that_moves_is_visited() {
    let mut network = Network::new();
    let before = network.scheduler.visits();
    peers().for_each(|peer| network.publish(peer, (peer.0 == 7).into()));
    assert_eq!(network.next_bundle(), [1]);
    let report = InboundLane { source: LedgerId(7), cursor: Sequence(1), ..InboundLane::default() };
    network.scheduler.on_inbound(HUB, report);
    assert!(network.run(60 * SECOND).is_empty());
    assert!(network.scheduler.visits() - before <= 3);
    assert_eq!(network.scheduler.pending_messages(), 0);
}

#[test]
fn certificates_that_arrive_one_by_one_share_few_bundles() {
    let (mut network, mut bundles) = (Network::new(), 0);
    for peer in peers() {
        network.publish(peer, 1);
        bundles += network.scheduler.poll(network.now).len();
        assert!(bundles > 0, "the first must not wait");
        network.now += SECOND / 1000;
    }
    assert_eq!(bundles + network.run(2 * TICK).len(), 4);
}

#[test]
fn a_congested_destination_gets_nothing_twice_and_then_one_large_bundle() {
    let mut network = Network::new();
    let (mut probed, mut uploaded) = (Vec::<Lane>::new(), 0);
    for action in network.rounds(12) {
        match action {
            Action::Probe { lane, .. } => probed.push(lane),
            Action::Bundle { .. } => uploaded += 1,
            other => panic!("{other:?}"),
        }
    }
    assert_eq!((uploaded, probed.len()), (2, peers().count()));
    for lane in probed {
        network.scheduler.on_probe(network.now, lane, true);
        let report = InboundLane { source: lane.source, cursor: Sequence(2), ..Default::default() };
        network.scheduler.on_inbound(HUB, report);
    }
    assert_eq!(network.next_bundle(), [10; LEDGERS as usize - 1]);
}

#[test]
fn the_rounds_that_pass_while_a_lanes_reads_are_slow_cost_one_read_and_no_polling() {
    let (mut network, mut open) = (Network::new(), Vec::new());
    let before = network.scheduler.visits();
    for _ in 0..40 {
        // The message is not on the source's stream.
        network.sources[1].send(HUB, b"body");
        network.publish(LedgerId(1), 0);
        open.extend(network.run(SECOND / 4));
    }
    assert!(network.scheduler.visits() - before < 100);
    let mut ranges = Vec::new();
    while !open.is_empty() {
        for action in open {
            let Action::Read(request) = action else { continue };
            let range = request.sequences.start.0..request.sequences.end.0;
            let batch = network.sources[1].batch(HUB, range.clone(), request.head.size);
            network.scheduler.on_read(network.now, request, Some(batch));
            ranges.push(range);
        }
        open = network.run(TICK);
    }
    assert_eq!(ranges, [0..1, 1..2, 2..3, 3..4, 4..40]);
}

#[test]
fn a_destination_that_says_it_holds_messages_is_believed_for_a_few_seconds_only() {
    let mut network = Network::new();
    network.publish(LedgerId(1), 1);
    network.next_bundle();
    let (began, mut is_repeated) = (network.now, false);
    while !is_repeated && network.now < began + 10 * SECOND {
        for action in network.run(TICK) {
            match action {
                Action::Probe { lane, .. } => network.scheduler.on_probe(network.now, lane, true),
                _ => is_repeated = true,
            }
        }
    }
    assert!((4 * SECOND..6 * SECOND).contains(&(network.now - began)));
}

#[test]
fn an_unreachable_destination_costs_nothing_until_it_returns() {
    let mut network = Network::new();
    network.rounds(1);
    network.scheduler.on_unreachable(HUB);
    assert!(network.rounds(19).is_empty());
    assert_eq!(network.scheduler.pending_messages(), 20 * peers().count() as u64);
    network.scheduler.on_inbound(HUB, InboundLane { source: LedgerId(1), ..Default::default() });
    assert_eq!(network.next_bundle(), [20; LEDGERS as usize - 1]);
}

#[test]
fn acknowledgements_take_turns_unless_their_ledger_awaits_them() {
    let (mut network, awaited) = (Network::new(), LedgerId(LEDGERS - 1));
    let report =
        InboundLane { source: awaited, awaits_acknowledgement: true, ..Default::default() };
    network.scheduler.on_inbound(HUB, report);
    for peer in peers() {
        network.sources[peer.index()].applied[HUB.index()].size = 1;
        network.publish(peer, 0);
    }
    let (began, mut arrivals) = (network.now, Vec::new());
    while network.now < began + 30 * SECOND {
        for action in network.run(TICK) {
            let Action::Submit(HUB, submission) = &action else { panic!("{action:?}") };
            let Submission::Acknowledgement(it) = &**submission else { panic!("{action:?}") };
            let source = it.checkpoint.source;
            let report = InboundLane { source, acknowledged: 1, settled: 1, ..Default::default() };
            network.scheduler.on_inbound(HUB, report);
            arrivals.push((network.now - began, source));
        }
    }
    assert_eq!(arrivals.len(), peers().count());
    assert!(arrivals[0].0 < SECOND / 2 && arrivals[0].1 == awaited);
    assert!(arrivals.is_sorted_by(|a, b| a.0 + SECOND / 4 <= b.0), "{arrivals:?}");
}

fn unconfirmed(source: u16, confirmed: u64) -> InboundLane {
    InboundLane {
        source: LedgerId(source),
        cursor: Sequence(1000),
        confirmed,
        ..Default::default()
    }
}

#[test]
fn each_of_127_busy_peers_is_confirmed_about_every_thirty_seconds_whoever_confirms_single_messages()
{
    let (mut planner, mut counts) = (ConfirmationPlanner::new(128), [0; 128]);
    for poll in 0..4 * 92 {
        let now = poll * SECOND / 4;
        (1..128).for_each(|source| planner.on_inbound(now, unconfirmed(source, poll.into())));
        planner.poll(now).iter().for_each(|it| counts[it.source.index()] += 1);
    }
    assert!(counts[1..].iter().all(|count| (2..=3).contains(count)), "{counts:?}");
}

#[test]
fn an_awaited_confirmation_is_due_at_once_and_another_relayers_makes_ours_needless() {
    let mut planner = ConfirmationPlanner::new(128);
    let awaited = InboundLane { awaits_confirmation: true, ..unconfirmed(1, 0) };
    [awaited, unconfirmed(2, 0)].into_iter().for_each(|it| planner.on_inbound(SECOND, it));
    assert_eq!(planner.poll(SECOND), [awaited]);
    [1, 2].into_iter().for_each(|source| planner.on_inbound(SECOND, unconfirmed(source, 1000)));
    assert!(planner.is_idle() && planner.poll(60 * SECOND).is_empty());
}

#[test]
fn a_certificate_waits_longer_for_a_late_stream_before_its_lanes_are_read() {
    let mut network = Network::new();
    let source = &mut network.sources[1];
    source.send(HUB, b"body");
    let checkpoint = source.cut().checkpoint();
    let certified = source.certify(&checkpoint).verify(source.committee()).unwrap();
    network.scheduler.on_certified(network.now, certified);
    assert!(network.run(SECOND / 4).is_empty());
    assert!(network.run(SECOND / 4).iter().any(|it| matches!(it, Action::Read(_))));
}
