//! Caps and pauses: no ledger loses more to another than the limits that its own governors set.

use proptest::prelude::*;
use tidewater_host::limits::{AssetLimits, LimitsConfig};
use tidewater_host::*;
use tidewater_protocol::*;

use crate::evidence::recover;
use crate::network::*;

const LANE: Lane = Lane { source: A, destination: B };

fn network(cap: u128) -> Network {
    Network::with(|it| it.limits.cap = cap)
}

fn body(to: AccountId, content: Content) -> Bytes {
    Body { from: b"0", to: &to.address(), expires_ms: None, content }.to_bytes()
}

fn pay(to: AccountId, amount: u128) -> Bytes {
    body(to, Content::Transfer { asset: AssetId(0), amount, reference: b"forged" })
}

pub fn refund(amount: u128) -> Bytes {
    body(
        BOB,
        Content::Refusal {
            of: Sequence(0),
            root: Default::default(),
            reason: MessageError::Expired,
            refund: Some((AssetId(0), amount)),
            refunded: None,
        },
    )
}

fn set_cap(cap: u128) -> LimitChange {
    LimitChange::SetCap { asset: AssetId(0), cap }
}

pub fn signed(net: &Network, by: LedgerId, governors: u16, mut order: LimitOrder) -> Submission {
    for index in 0..governors {
        order.approve(net.keys.genesis.network, index, &testing::governor_key(by, index));
    }
    Submission::LimitOrder(order)
}

impl Network {
    /// Delivers to B the messages that a compromised A claims to have sent.
    pub fn mint(&mut self, bodies: &[Bytes]) -> Output {
        self.execute(B, Submission::Delivery(self.forge(bodies)))
    }

    /// B's governors change the limits on the lane from A.
    pub fn govern(&mut self, change: LimitChange) -> Output {
        let number = self.of(B).limits().inbound(A).expect("a lane").next_order();
        self.execute(B, signed(self, B, 2, LimitOrder::new(LANE, number, change)))
    }

    /// The exposure of `ledger` to `other` in asset 0.
    pub fn limits(&self, ledger: LedgerId, other: LedgerId) -> AssetLimits {
        self.of(ledger).limits().inbound(other).expect("a lane").assets()[0]
    }

    /// Delivers what is waiting on a lane, if anything is, and returns the reasons of the failures.
    fn flush(&mut self, source: LedgerId, destination: LedgerId) -> Vec<MessageError> {
        let is_waiting = self.cursor(source, destination) < self.sent(source, destination);
        if is_waiting { reasons(&self.deliver_all(source, destination)) } else { Vec::new() }
    }

    /// A recovers, and B reopens the lane from its start, where it has applied `leaves`.
    fn adopt(&mut self, leaves: &MemoryTree) -> Output {
        let recovery = recover(self, A, &committee(4..8));
        let adoption = testing::adoption(B, &recovery, self.resumption(0, leaves));
        self.execute(B, Submission::Adoption(adoption))
    }
}

#[test]
fn with_the_defaults_a_captured_ledger_mints_no_more_than_the_cap() {
    let mut net = Network::new();
    let bodies = Vec::from_iter((0..100).flat_map(|_| [pay(BOB, 1 << 36), refund(1 << 36)]));
    assert_eq!(
        reasons(&net.mint(&bodies)),
        [MessageError::OverCap, MessageError::Suspended].repeat(93)
    );
    assert_eq!(net.balance(B, BOB) - OPENING, 14 << 36);
    assert_eq!((net.limits(B, A).position, net.limits(B, A).suspense), (14 << 36, 93 << 36));
    assert_eq!(net.of(B).pause(A), None);
}

#[test]
fn bouncing_a_failed_transfer_does_not_raise_the_cap() {
    let mut net = network(100);
    let bodies = [pay(NOBODY, 900), pay(BOB, 100), pay(BOB, 900), pay(BOB, 1)];
    assert_eq!(
        reasons(&net.mint(&bodies)),
        [MessageError::UnknownRecipient, MessageError::OverCap, MessageError::OverCap]
    );
    assert_eq!(
        (net.sent(B, A), net.limits(B, A).position, net.balance(B, BOB)),
        (3, 100, OPENING + 100)
    );
}

#[test]
fn a_transfer_over_a_lowered_cap_is_refunded_and_smaller_ones_go_on() {
    let mut net = network(1000);
    net.send(A, [90, 50, 5].map(|amount| transfer(B, BOB, amount)));
    net.govern(set_cap(100));
    assert_eq!(reasons(&net.deliver_all(A, B)), [MessageError::OverCap]);
    net.deliver_all(B, A);
    assert_eq!((net.balance(A, ALICE), net.balance(B, BOB)), (OPENING - 95, OPENING + 95));
    assert_eq!((net.limits(A, B).room(), net.in_flight()), (5, 0));
}

#[test]
fn a_source_learns_the_cap_refuses_beyond_its_room_and_regains_it_with_value_that_comes_back() {
    let mut net = Network::new();
    net.govern(set_cap(100));
    net.deliver_all(B, A);
    let over = |room| {
        let error = SendError::OverCap { destination: B, asset: AssetId(0), room };
        [Event::Transaction(Sent(Err(SendFailure::Failed(error))))]
    };
    assert_eq!(net.send(A, [transfer(B, BOB, 60), transfer(B, BOB, 41)]).events, over(100));
    net.send(A, [transfer(B, BOB, 70), transfer(B, NOBODY, 30), transfer(C, BOB, 500)]);
    assert_eq!(net.send(A, [transfer(B, BOB, 1)]).events, over(0));

    net.deliver_all(A, B);
    net.send(B, [transfer(A, BOB, 45), transfer(A, NOBODY, 200)]);
    net.deliver_all(B, A);
    assert_eq!(net.send(A, [transfer(B, BOB, 76)]).events, over(75));
    net.send(A, [transfer(B, BOB, 75)]);
    assert_eq!(reasons(&net.deliver_all(A, B)), []);
    net.deliver_all(A, C);
    assert_eq!((net.limits(B, A).position, net.in_flight()), (100, 0));
}

#[test]
fn an_announcement_changes_only_the_room_for_sending_to_the_announcer() {
    let mut net = network(100);
    let announce = |asset, cap| {
        body(NOBODY, Content::Announcement(Announcement::Cap { asset: AssetId(asset), cap }))
    };
    let bodies = [announce(99, 1), announce(0, u128::MAX), announce(0, MAX_CAP), pay(BOB, 101)];
    assert_eq!(
        reasons(&net.mint(&bodies)),
        [MessageError::Malformed, MessageError::Malformed, MessageError::OverCap]
    );
    assert_eq!([A, C].map(|other| net.limits(B, other).room()), [MAX_CAP, 100]);
}

#[test]
fn a_pause_stops_deliveries_until_the_governors_resume() {
    let mut net = Network::new();
    net.govern(LimitChange::Pause);
    net.send(A, [transfer(B, BOB, 1)]);
    assert_eq!(net.deliver_all(A, B).events, []);
    net.govern(LimitChange::Resume);
    net.deliver_all(A, B);
    assert_eq!(net.balance(B, BOB), OPENING + 1);
}

#[test]
fn caps_positions_and_suspense_accounts_survive_an_adoption() {
    let mut net = network(1000);
    net.govern(set_cap(100));
    net.send(A, [20, 5].map(|amount| transfer(B, BOB, amount)));
    let forged = net.forge(&[pay(ALICE, 90), refund(50)]);
    net.execute(B, Submission::Delivery(forged.clone()));
    let before = net.limits(B, A);
    net.adopt(&forged.batch.messages.leaf_hashes().collect());
    assert_eq!((net.cursor(A, B), net.limits(B, A)), (0, before));
    assert_eq!((before.position, before.suspense), (90, 50));
    assert_eq!(reasons(&net.deliver_all(A, B)), [MessageError::OverCap]);
}

#[test]
fn a_failed_transfer_that_comes_again_after_an_adoption_is_not_credited_or_refunded_again() {
    let mut net = network(1000);
    net.govern(set_cap(100));
    net.send(A, [90, 50].map(|amount| transfer(B, BOB, amount)));
    let Submission::Delivery(delivery) = net.delivery(A, B, 0..2) else { unreachable!() };
    net.deliver_all(A, B);
    net.adopt(&delivery.batch.messages.leaf_hashes().collect());
    net.govern(set_cap(999));
    net.send(A, [transfer(B, BOB, 1)]);
    net.deliver_all(A, B);
    net.deliver_all(B, A);
    assert_eq!(
        (net.limits(B, A).position, net.balance(B, BOB), net.in_flight()),
        (91, OPENING + 91, 0)
    );
}

#[test]
fn only_a_quorum_of_the_destinations_governors_gives_an_order_and_it_works_once() {
    let mut net = Network::new();
    let pause = |lane, number| LimitOrder::new(lane, number, LimitChange::Pause);
    for invalid in [
        signed(&net, A, 3, pause(LANE, 0)),
        signed(&net, B, 1, pause(LANE, 0)),
        signed(&net, B, 2, pause(LANE, 1)),
        signed(&net, C, 2, pause(Lane { source: A, destination: C }, 0)),
        signed(&net, B, 2, LimitOrder::new(LANE, 0, set_cap(MAX_CAP + 1))),
        signed(
            &net,
            B,
            2,
            LimitOrder::new(LANE, 0, LimitChange::SetCap { asset: AssetId(99), cap: 1 }),
        ),
    ] {
        assert_eq!(net.execute(B, invalid).events, []);
    }
    let valid = signed(&net, B, 2, pause(LANE, 0));
    net.execute(B, valid.clone());
    assert_eq!(net.of(B).pause(A), Some(Pause::Governors));
    net.govern(LimitChange::Resume);
    assert_eq!(net.execute(B, valid).events, []);
    assert_eq!(net.of(B).pause(A), None);
}

#[test]
fn a_source_that_never_acknowledges_cannot_fill_the_reverse_lane_with_refunds() {
    let mut net = Network::with(|config| config.lane_limit = 5);
    net.mint(&vec![pay(NOBODY, 1); 100]);
    assert_eq!((net.sent(B, A), net.of(B).pause(A)), (11, Some(Pause::UnacknowledgedRefunds)));
}

#[test]
fn three_accounts_that_fill_the_caps_pause_no_lane_and_stop_no_other_asset() {
    let mut net = Network::with(|config| config.limits.cap = 3000);
    let ring = [(A, B), (B, C), (C, A)];
    // One amount goes round the ring until the caps are full, and once more. Transfers of zero
    // follow.
    let rounds = [(500, 1); 7].into_iter().chain([(0, 1000); 10]);
    for (amount, count) in rounds {
        for (source, destination) in ring {
            net.time_ms += 1000;
            net.send(source, vec![transfer(destination, ALICE, amount); count]);
            net.flush(source, destination);
        }
    }
    for (source, destination) in ring {
        assert_eq!(net.of(destination).pause(source), None);
        assert_eq!(net.cursor(source, destination), 10_006);
        let other = Payload::Transfer { asset: AssetId(1), amount: 5, reference: Bytes::new() };
        net.send(source, [request(destination, BOB, other)]);
        net.deliver_all(source, destination);
        assert_eq!(net.ledgers[destination.index()].accounts.balances[BOB.index()][1], OPENING + 5);
    }
    assert_eq!(net.in_flight(), 0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn whatever_users_send_and_however_late_it_arrives_honest_ledgers_never_meet_a_cap(
        steps in prop::collection::vec((any::<bool>(), 0..4u8, 0..150u128), 1..60),
    ) {
        let mut net = network(200);
        let drain = [(true, 3, 0), (false, 3, 0), (true, 3, 0)];
        for (is_forward, kind, amount) in steps.into_iter().chain(drain) {
            let (source, destination) = if is_forward { (A, B) } else { (B, A) };
            match kind {
                0 | 1 => _ = net.send(source, [transfer(destination, ALICE, amount)]),
                2 => _ = net.send(source, [transfer(destination, NOBODY, amount)]),
                _ => {
                    let reasons = net.flush(source, destination);
                    prop_assert!(reasons.iter().all(|it| *it == MessageError::UnknownRecipient));
                }
            }
        }
        // At rest, the room is exactly what the cap leaves.
        prop_assert_eq!(net.in_flight(), 0);
        prop_assert_eq!(net.limits(A, B).room() as i128, 200 - net.limits(B, A).position);
    }

    #[test]
    fn whatever_a_captured_ledger_sends_it_gains_at_most_the_cap(
        messages in prop::collection::vec((0..3u8, 0..90u128), 1..40),
        waits in prop::collection::vec(0..36_000_000u64, 1..8),
    ) {
        let mut net = network(300);
        let bodies = Vec::from_iter(messages.into_iter().map(|(kind, amount)| match kind {
            0 => pay(BOB, amount),
            1 => pay(NOBODY, amount),
            _ => refund(amount),
        }));
        let mut sent = Vec::new();
        for wait_ms in [0].into_iter().chain(waits) {
            net.time_ms += wait_ms;
            sent.extend_from_slice(&bodies);
            net.mint(&sent);
            let gained = net.balance(B, BOB) - OPENING;
            prop_assert!(gained <= 300);
            prop_assert_eq!(net.limits(B, A).position, gained as i128);
            prop_assert_eq!(net.cursor(A, B), sent.len() as u64);
        }
    }
}

#[test]
fn stored_limits_of_another_shape_or_with_an_impossible_value_are_refused() {
    let stored = |config| limits::Limits::new(config, B, 3, 2);
    let usual = LimitsConfig::default();
    assert!(stored(usual).is_well_formed(3, 2));
    assert!(!stored(usual).is_well_formed(4, 2) && !stored(usual).is_well_formed(3, 1));
    assert!(stored(LimitsConfig { cap: MAX_CAP, ..usual }).is_well_formed(3, 2));
    assert!(!stored(LimitsConfig { cap: MAX_CAP + 1, ..usual }).is_well_formed(3, 2));
    let budget = Budget { bytes_per_s: 0, ..usual.budget };
    assert!(!stored(LimitsConfig { budget, ..usual }).is_well_formed(3, 2));
}

#[test]
fn an_order_that_was_just_executed_is_redundant_and_the_greatest_cap_is_allowed() {
    let mut net = Network::new();
    let orders = [MAX_CAP, 1].map(|cap| signed(&net, B, 2, LimitOrder::new(LANE, 0, set_cap(cap))));
    net.execute(B, orders[0].clone());
    assert_eq!(net.limits(B, A).cap, MAX_CAP);
    let answers = orders.map(|it| {
        let Submission::LimitOrder(order) = it else { unreachable!() };
        net.of(B).limits().check_order(&order, &net.keys.genesis)
    });
    assert_eq!(answers, [Ok(false), Err(VerifyError::OrderSuperseded { number: 0 })]);
}

/// B is the home of asset 0.
#[test]
fn a_home_releases_no_more_than_it_has_locked_whichever_lane_the_value_returns_by() {
    let mut net = Network::with(|it| it.opening_locked = 10);
    assert_eq!([A, B].map(|it| net.of(it).locked(AssetId(0))), [None, Some(10)]);
    net.send(B, [transfer(C, BOB, 90)]);
    let bodies = [pay(BOB, 101), pay(BOB, 60), refund(41), pay(BOB, 41), pay(BOB, 40)];
    use MessageError::{OverLocked, Suspended};
    assert_eq!(reasons(&net.mint(&bodies)), [OverLocked, Suspended, OverLocked]);
    assert_eq!((net.balance(B, BOB), net.of(B).locked(AssetId(0))), (OPENING + 100, Some(0)));

    // The governors cannot pay out what is not locked either.
    let pay_out = LimitChange::PayOut { claim: 0, asset: AssetId(0), to: BOB.into(), amount: 41 };
    assert_eq!(net.govern(pay_out.clone()).events, []);
    net.send(B, [transfer(C, BOB, 41)]);
    assert_eq!(net.govern(pay_out).events.len(), 1);
    assert_eq!(net.of(B).locked(AssetId(0)), Some(0));
}

#[test]
fn only_the_cap_bounds_a_credit_of_an_asset_without_a_home() {
    let mut keys = testing::Testnet::new(4, 3);
    testing::edit_register(&mut keys.genesis, |it| it.assets[0].home = None);
    let mut net = Network::of_keys(keys, |it| (it.opening_locked, it.limits.cap) = (0, 100));
    assert_eq!([A, B, C].map(|it| net.of(it).locked(AssetId(0))), [None; 3]);
    let bodies = [pay(BOB, 101), pay(BOB, 60), pay(BOB, 41), pay(BOB, 40)];
    assert_eq!(reasons(&net.mint(&bodies)), [MessageError::OverCap; 2]);
    assert_eq!(net.balance(B, BOB), OPENING + 100);
}

#[test]
fn a_source_sends_no_amount_or_address_that_a_destination_could_not_take() {
    let config = Network::new().of(A).config().clone();
    assert_eq!(config.check_send(&transfer(B, BOB, MAX_AMOUNT)), Ok(()));
    let too_much = transfer(B, BOB, MAX_AMOUNT + 1);
    assert_eq!(config.check_send(&too_much), Err(InvalidSend::AmountTooLarge));
    let nobody = SendRequest { to: "".parse().unwrap(), ..transfer(B, BOB, 1) };
    assert_eq!(config.check_send(&nobody), Err(InvalidSend::NoRecipient));
    assert_eq!(AccountAddress::new(&[7; 65]), Err(AddressTooLong { found: 65 }));

    // The longest body fits, and a longer address is malformed.
    let (longest, reference) = (AccountAddress::new(&[7; 64]).unwrap(), &vec![0; MAX_DATA][..]);
    let content = Content::Transfer { asset: AssetId(0), amount: 1, reference };
    let body = Body { from: &longest, to: &longest, expires_ms: Some(1), content };
    let mut bytes = body.to_bytes().to_vec();
    assert!(bytes.len() <= MAX_BODY && Body::parse(&bytes) == Some(body));
    bytes.splice(1..2, [65, 7]);
    assert_eq!(Body::parse(&bytes), None);
}
