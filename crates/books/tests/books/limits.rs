//! No ledger loses more to another than the limits that its own governors set.

use std::ops::Range;

use proptest::prelude::*;
use tidewater_books::limits::{Limits, LimitsConfig};
use tidewater_books::*;
use tidewater_proof::*;

use crate::accountability::{accuse, recover};
use crate::network::*;

const LANE: Lane = Lane { source: A, destination: B };
const UNLIMITED: Rate = Rate { amount: MAX_LIMIT, period_ms: 1000 };

fn network(cap: u128, rate: Rate, max_held: u32) -> Network {
    Network::with(|it| it.limits = LimitsConfig { cap, rate, max_held, ..it.limits })
}

fn body(to: AccountId, content: Content) -> Bytes {
    Body { from: ALICE, to, expires_ms: None, content }.to_bytes()
}

fn pay(to: AccountId, amount: u64) -> Bytes {
    body(to, Content::Transfer { asset: Asset(0), amount, memo: b"forged" })
}

fn refund(amount: u64) -> Bytes {
    body(BOB, Content::Refund { of: Sequence(0), asset: Asset(0), amount })
}

fn span(range: Range<u64>) -> Range<Sequence> {
    Sequence(range.start)..Sequence(range.end)
}

fn resolutions(executed: &Executed) -> Vec<(u64, Option<Reason>)> {
    let resolved = executed.entries.iter().filter_map(|entry| match entry {
        Entry::Resolved(it) => Some((it.sequence.0, it.refused.map(|refused| refused.reason))),
        _ => None,
    });
    resolved.collect()
}

fn signed(net: &Network, by: LedgerId, governors: u16, mut order: LimitOrder) -> Submission {
    for index in 0..governors {
        order.approve(net.keys.genesis.network, index, &testing::governor_key(by, index));
    }
    Submission::LimitOrder(order)
}

impl Network {
    /// Delivers to B what a captured A claims to have sent.
    fn mint(&mut self, bodies: &[Bytes]) -> Executed {
        self.execute(B, Submission::Delivery(self.forge(bodies)))
    }

    /// B's governors change the limits on the lane from A.
    pub fn govern(&mut self, change: LimitChange) -> Executed {
        let number = self.of(B).limits().inbound(A).expect("a lane").next_order();
        self.execute(B, signed(self, B, 2, LimitOrder::new(LANE, number, change)))
    }

    fn position(&self, ledger: LedgerId, source: LedgerId) -> i128 {
        self.of(ledger).limits().inbound(source).expect("a lane").assets()[0].position()
    }

    /// A recovers, and B reopens the lane from its start, where it has applied `leaves`.
    fn adopt(&mut self, leaves: &MemoryTree) -> Executed {
        let recovery = recover(self, A, &testing::committee(4..8));
        let adoption = testing::adoption(B, &recovery, self.resumption(0, leaves));
        self.execute(B, Submission::Adoption(adoption))
    }

    fn wait(&mut self, ms: u64) -> Executed {
        self.time_ms += ms;
        self.execute_block(B, true, vec![])
    }
}

#[test]
fn with_the_defaults_a_captured_ledger_mints_no_more_than_the_cap() {
    let mut net = Network::new();
    let bodies = Vec::from_iter((0..100).flat_map(|_| [pay(BOB, 1 << 36), refund(1 << 36)]));
    assert_eq!(applied(&net.mint(&bodies)).held.len(), 197);
    (0..10).for_each(|_| _ = net.wait(3_600_000));
    assert_eq!(net.balance(B, BOB) - OPENING, 14 << 36);
    assert!(net.position(B, A) <= LimitsConfig::default().cap as i128);
}

#[test]
fn bouncing_a_refused_or_cancelled_transfer_does_not_raise_the_cap() {
    let mut net = network(100, UNLIMITED, 10);
    let bodies = [pay(NOBODY, 900), pay(BOB, 100), pay(BOB, 900), pay(BOB, 1)];
    assert_eq!(applied(&net.mint(&bodies)).held, [Sequence(2), Sequence(3)]);
    let cancelled = net.govern(LimitChange::Cancel(span(2..3)));
    assert_eq!(resolutions(&cancelled), [(2, Some(Reason::Cancelled))]);
    assert_eq!((net.sent(B, A), net.position(B, A), net.balance(B, BOB)), (2, 100, OPENING + 100));
}

#[test]
fn value_sent_back_releases_held_transfers_in_order_each_bound_to_its_bytes() {
    let mut net = network(100, UNLIMITED, 10);
    let orders = [90, 50, 5, 60].map(|amount| transfer(B, BOB, amount));
    net.send(A, orders.clone());
    let first = net.carry(A, B);
    let outcomes = [0, 1, 2].map(|sequence| applied(&first).outcome(Sequence(sequence)));
    assert_eq!(outcomes, [Outcome::Delivered, Outcome::Held, Outcome::Held]);

    let released = net.send(B, [transfer(A, BOB, 45)]);
    assert_eq!(resolutions(&released), [(1, None), (2, None)]);
    let (id, bytes) = (MessageId { lane: LANE, sequence: Sequence(1) }, orders[1].body(ALICE));
    let leaf = id.leaf_hash(&bytes.to_bytes());
    assert!(matches!(released.entries[1], Entry::Resolved(it) if it.leaf == leaf));
    assert_eq!((net.position(B, A), net.balance(B, BOB)), (100, OPENING + 145));
}

#[test]
fn a_cancelled_transfer_returns_to_its_sender_and_a_refund_is_only_ever_discarded() {
    let mut net = network(10, UNLIMITED, 10);
    net.send(A, [transfer(B, BOB, 50)]);
    net.carry(A, B);
    net.govern(LimitChange::Cancel(span(0..1)));
    net.carry(B, A);
    assert_eq!((net.balance(A, ALICE), net.position(A, B), net.in_flight()), (OPENING, 0, 0));

    let mut net = network(10, UNLIMITED, 10);
    net.mint(&[refund(50), pay(BOB, 50)]);
    assert_eq!(resolutions(&net.govern(LimitChange::Cancel(span(0..1)))), []);
    let discarded = resolutions(&net.govern(LimitChange::Discard(span(0..2))));
    assert_eq!(discarded, [0, 1].map(|sequence| (sequence, Some(Reason::Discarded))));
    assert_eq!((net.sent(B, A), net.balance(B, BOB)), (0, OPENING));
}

#[test]
fn a_held_transfer_that_expires_is_returned() {
    let mut net = network(10, UNLIMITED, 10);
    net.send(A, [Order { expires_ms: Some(2000), ..transfer(B, BOB, 50) }, transfer(B, BOB, 5)]);
    net.carry(A, B);
    assert_eq!(resolutions(&net.wait(1000)), []);
    assert_eq!(resolutions(&net.wait(1)), [(0, Some(Reason::Expired)), (1, None)]);
    net.carry(B, A);
    assert_eq!((net.balance(A, ALICE), net.in_flight()), (OPENING - 5, 0));
}

#[test]
fn the_rate_limit_releases_value_as_time_passes_however_short_the_blocks() {
    let mut net = network(1000, Rate { amount: 10, period_ms: 100 }, 10);
    net.mint(&[pay(BOB, 10), pay(BOB, 2), pay(BOB, 10), pay(BOB, 10)]);
    let released = Vec::from_iter((1..=20).filter(|_| !resolutions(&net.wait(1)).is_empty()));
    assert_eq!(released, [20]);
    assert_eq!(resolutions(&net.wait(1_000_000)), [(2, None)]);
}

#[test]
fn a_full_held_list_pauses_its_lane_alone_until_it_is_half_empty() {
    let mut net = network(10, UNLIMITED, 4);
    let bodies = vec![pay(BOB, 11); 9];
    assert_eq!(applied(&net.mint(&bodies)).sequences, span(0..4));
    assert_eq!(net.mint(&bodies).entries, []);
    net.send(C, [transfer(B, BOB, 1)]);
    assert_eq!(applied(&net.carry(C, B)).outcome(Sequence(0)), Outcome::Delivered);

    net.govern(LimitChange::Cancel(span(0..1)));
    assert_eq!(net.of(B).pause(A), Some(Pause::HeldListFull));
    net.govern(LimitChange::Cancel(span(1..2)));
    assert_eq!(applied(&net.mint(&bodies)).sequences, span(4..6));
}

#[test]
fn a_pause_stops_deliveries_and_releases_until_the_governors_resume() {
    let mut net = network(10, UNLIMITED, 10);
    net.send(A, [transfer(B, BOB, 50)]);
    net.carry(A, B);
    net.govern(LimitChange::Pause);
    net.send(A, [transfer(B, BOB, 1)]);
    assert_eq!(net.carry(A, B).entries, []);
    assert_eq!(
        resolutions(&net.govern(LimitChange::Set { asset: 0, cap: 99, rate: UNLIMITED })),
        []
    );
    assert_eq!(resolutions(&net.govern(LimitChange::Resume)), [(0, None)]);
    net.carry(A, B);
    assert_eq!(net.balance(B, BOB), OPENING + 51);
}

#[test]
fn a_freeze_keeps_held_transfers_for_the_governors_to_review() {
    let mut net = network(1000, Rate { amount: 10, period_ms: 100 }, 10);
    let [forged, other] = [10, 9].map(|amount| net.forge(&[pay(BOB, amount), pay(BOB, 10)]));
    net.execute(B, Submission::Delivery(forged.clone()));
    net.execute(B, accuse(forged.certificate, other.certificate));
    assert_eq!(resolutions(&net.wait(1000)), []);
    assert_eq!(net.of(B).pause(A), Some(Pause::Review));
}

#[test]
fn limits_positions_and_held_transfers_survive_an_adoption() {
    let mut net = network(10, UNLIMITED, 10);
    let rate = Rate { amount: 500, period_ms: u32::MAX };
    net.govern(LimitChange::Set { asset: 0, cap: 100, rate });
    net.send(A, [90, 50].map(|amount| transfer(B, BOB, amount)));
    let Submission::Delivery(delivery) = net.delivery(A, B, 0..2) else { unreachable!() };
    net.carry(A, B);
    let limits = |net: &Network| {
        let lane = net.of(B).limits().inbound(A).expect("a lane");
        let asset = &lane.assets()[0];
        (asset.cap(), asset.rate(), asset.position(), asset.held().clone(), lane.next_order())
    };
    let before = limits(&net);
    net.adopt(&delivery.excerpt.run.leaf_hashes().collect());
    assert_eq!((net.cursor(A, B), limits(&net)), (0, before));

    // Both true messages come again. Neither is credited or held a second time.
    net.govern(LimitChange::Resume);
    net.send(A, [transfer(B, BOB, 1)]);
    assert_eq!(applied(&net.carry(A, B)).held, [Sequence(2)]);
    let raised = net.govern(LimitChange::Set { asset: 0, cap: 999, rate });
    assert_eq!(resolutions(&raised), [(1, None), (2, None)]);
    assert_eq!((net.position(B, A), net.balance(B, BOB), net.in_flight()), (141, OPENING + 141, 0));
}

#[test]
fn an_adoption_keeps_held_transfers_for_review_even_without_a_freeze() {
    let mut net = network(1000, Rate { amount: 10, period_ms: 100 }, 10);
    net.send(A, [1, 2].map(|amount| transfer(B, BOB, amount)));
    let forged = net.forge(&[pay(BOB, 10), pay(BOB, 10)]);
    net.execute(B, Submission::Delivery(forged.clone()));
    assert_eq!(resolutions(&net.adopt(&forged.excerpt.run.leaf_hashes().collect())), []);
    assert_eq!(net.of(B).pause(A), Some(Pause::Review));
}

#[test]
fn a_held_forgery_is_discarded_when_the_true_message_takes_its_number() {
    for (amount, outcome) in [(7, Outcome::Delivered), (70, Outcome::Held)] {
        let mut net = network(10, UNLIMITED, 10);
        net.send(A, [transfer(B, BOB, amount)]);
        let forged = net.forge(&[pay(ALICE, 500)]);
        let leaves = Vec::from_iter(forged.excerpt.run.leaf_hashes());
        net.execute(B, Submission::Delivery(forged));
        net.adopt(&leaves.iter().copied().collect());
        net.govern(LimitChange::Resume);

        let entries = net.carry(A, B).entries;
        let [Entry::Resolved(dropped), Entry::Applied(truth)] = &entries[..] else {
            panic!("{entries:?}")
        };
        let reason = dropped.refused.map(|it| it.reason);
        assert_eq!((dropped.leaf, reason), (leaves[0], Some(Reason::Discarded)));
        assert_eq!(truth.outcome(Sequence(0)), outcome);
        net.govern(LimitChange::Set { asset: 0, cap: 999, rate: UNLIMITED });
        assert_eq!([ALICE, BOB].map(|it| net.balance(B, it)), [OPENING, OPENING + amount]);
        assert_eq!(net.in_flight(), 0);
    }
}

#[test]
fn only_a_quorum_of_the_destinations_governors_gives_an_order_and_it_works_once() {
    let mut net = Network::new();
    let pause = |lane, number| LimitOrder::new(lane, number, LimitChange::Pause);
    let rate = Rate { amount: 1, period_ms: 0 };
    for invalid in [
        signed(&net, A, 3, pause(LANE, 0)),
        signed(&net, B, 1, pause(LANE, 0)),
        signed(&net, B, 2, pause(LANE, 1)),
        signed(&net, C, 2, pause(Lane { source: A, destination: C }, 0)),
        signed(&net, B, 2, LimitOrder::new(LANE, 0, LimitChange::Set { asset: 0, cap: 1, rate })),
    ] {
        assert_eq!(net.execute(B, invalid).entries, []);
    }
    let valid = signed(&net, B, 2, pause(LANE, 0));
    net.execute(B, valid.clone());
    assert_eq!(net.of(B).pause(A), Some(Pause::Governors));
    net.govern(LimitChange::Resume);
    assert_eq!(net.execute(B, valid).entries, []);
    assert_eq!(net.of(B).pause(A), None);
}

#[test]
fn a_source_learns_a_new_rate_and_refuses_what_exceeds_a_senders_share() {
    let mut net = Network::new();
    let rate = Rate { amount: 1600, period_ms: 4000 };
    net.govern(LimitChange::Set { asset: 0, cap: 10_000, rate });
    net.carry(B, A);
    let limited = |allowance| {
        Verdict::Rejected(Rejection::RateLimited { destination: B, asset: Asset(0), allowance })
    };
    assert_eq!(verdict(&net.send(A, [transfer(B, BOB, 60), transfer(B, BOB, 41)])), &limited(100));
    net.send(A, [transfer(B, BOB, 100), transfer(C, BOB, 500)]);
    assert_eq!(verdict(&net.send(A, [transfer(B, BOB, 1)])), &limited(0));
    net.execute(A, net.sign(A, BOB, 0, Action::Send(vec![transfer(B, BOB, 12)])));
    net.time_ms += 1000;
    net.send(A, [transfer(B, BOB, 100)]);
    assert_eq!(applied(&net.carry(A, B)).held, []);
    assert_eq!(net.balance(B, BOB), OPENING + 212);
}

#[test]
fn a_source_that_never_acknowledges_cannot_fill_the_reverse_lane_with_refunds() {
    let mut net = Network::with(|charter| (charter.lane_limit, charter.limits.max_held) = (3, 2));
    net.mint(&vec![pay(NOBODY, 1); 100]);
    assert_eq!((net.sent(B, A), net.of(B).pause(A)), (11, Some(Pause::UnacknowledgedRefunds)));
}

#[test]
fn a_source_that_floods_its_lane_with_notices_is_held_to_its_rate_of_bytes() {
    let mut net = Network::with(|charter| charter.limits.bytes_per_s = 1000);
    let notice = order(B, BOB, Payload::Notice { text: vec![0; 10_000 - 64 - 18].into() });
    let mut cursors = Vec::new();
    for (pause_ms, count) in [(0, 25), (0, 1), (0, 1), (5999, 0), (1, 0)] {
        net.time_ms += pause_ms;
        net.send(A, vec![notice.clone(); count]);
        net.carry(A, B);
        cursors.push(net.cursor(A, B));
    }
    assert_eq!(cursors, [25, 26, 26, 26, 27]);
    assert_eq!(net.of(B).pause(A), Some(Pause::TrafficLimit));
}

fn default_limits(ledger: LedgerId) -> Limits {
    Limits::new(LimitsConfig::default(), ledger, 2, 1)
}

#[test]
fn a_thousand_greedy_accounts_leave_room_for_ordinary_payments() {
    let mut limits = default_limits(A);
    let allowance = |limits: &Limits, sender| limits.outbound(B, 0).unwrap().allowance(sender);
    for sender in 0..1000 {
        limits.record_debit(B, 0, sender, allowance(&limits, sender));
    }
    for sender in 1000..1_000_000 {
        assert!(allowance(&limits, sender) >= 500, "{sender}");
        limits.record_debit(B, 0, sender, 500);
    }
    assert_eq!(allowance(&limits, 0), 0);
    assert!(limits.to_bytes().len() < 128 << 10);
}

#[test]
fn the_defaults_pass_the_heaviest_honest_traffic_on_one_lane_and_asset() {
    // Messages a second, seconds, senders and the amount of each: a backlog, a hot account, a rush.
    for (rate, seconds, senders, amount) in
        [(20_000, 600, 100, 1000), (20_000, 600, 1, 1000), (500_000, 30, 100, 1000)]
    {
        let (mut source, mut destination) = (default_limits(A), default_limits(B));
        for second in 0..seconds {
            source.advance(second * 1000);
            for sender in 0..senders {
                let sum = rate * amount / u128::from(senders);
                assert!(source.outbound(B, 0).unwrap().allowance(sender) >= sum);
                source.record_debit(B, 0, sender, sum);
                // No time passes on the destination: everything arrives at once.
                assert!(destination.inbound_mut(A).admits(0, sum));
                destination.inbound_mut(A).record_credit(0, sum);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn whatever_its_users_send_an_honest_source_stays_within_the_rate_limit(
        steps in prop::collection::vec((0..200_000u64, 1..50u64), 1..200),
    ) {
        let config = LimitsConfig { cap: MAX_LIMIT, ..LimitsConfig::default() };
        let [mut source, mut destination] = [A, B].map(|ledger| Limits::new(config, ledger, 2, 1));
        let mut time_ms = 0;
        for (pause_ms, senders) in steps {
            time_ms += pause_ms;
            source.advance(time_ms);
            // Deliveries bunch: they arrive only every five minutes.
            destination.advance(time_ms.next_multiple_of(300_000));
            for sender in 0..senders {
                let amount = source.outbound(B, 0).unwrap().allowance(sender);
                source.record_debit(B, 0, sender, amount);
                prop_assert!(destination.inbound_mut(A).admits(0, amount));
                destination.inbound_mut(A).record_credit(0, amount);
            }
        }
    }

    #[test]
    fn whatever_a_captured_ledger_sends_it_gains_at_most_the_cap_and_the_rate(
        messages in prop::collection::vec((0..3u8, 0..90u64), 1..40),
        waits in prop::collection::vec(0..80u64, 1..8),
    ) {
        let mut net = network(300, Rate { amount: 100, period_ms: 100 }, 8);
        let bodies = Vec::from_iter(messages.into_iter().map(|(kind, amount)| match kind {
            0 => pay(BOB, amount),
            1 => pay(NOBODY, amount),
            _ => refund(amount),
        }));
        let start_ms = net.time_ms;
        for wait_ms in waits {
            net.time_ms += wait_ms;
            net.mint(&bodies);
            let gained = net.balance(B, BOB) - OPENING;
            prop_assert!(gained <= 300.min(100 + net.time_ms - start_ms));
            prop_assert_eq!(net.position(B, A), gained.into());
            prop_assert!(net.of(B).limits().inbound(A).unwrap().held() <= 8);
        }
    }
}
