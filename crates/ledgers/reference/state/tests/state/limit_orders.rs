//! The governors' orders that touch accounts: pay-outs from suspense, and sponsors' shares.

use tidewater_ledger_state::limits::{AssetLimits, LimitsConfig};
use tidewater_ledger_state::*;
use tidewater_protocol::MAX_AMOUNT;
use tidewater_protocol::*;

use crate::network::*;

const LANE: Lane = Lane { source: A, destination: B };

fn network(cap: u128) -> Network {
    Network::with(|it| it.limits.cap = cap)
}

fn body(to: AccountId, content: Content) -> Bytes {
    Body { from: b"0", to: &to.address(), expires_ms: None, content }.to_bytes()
}

fn refund(amount: u128) -> Bytes {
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

fn pay_out(to: AccountId, amount: u128) -> LimitChange {
    LimitChange::PayOut { claim: 0, asset: AssetId(0), to: to.into(), amount }
}

pub fn signed(net: &Network, by: LedgerId, governors: u16, mut order: LimitOrder) -> Submission {
    for index in 0..governors {
        order.approve(net.keys.genesis.network, index, &testing::governor_key(by, index));
    }
    Submission::LimitOrder(order)
}

impl Network {
    /// Delivers to B the messages that a compromised A claims to have sent.
    fn mint(&mut self, bodies: &[Bytes]) -> ExecutedBlock {
        self.execute(B, Submission::Delivery(self.forge(bodies)))
    }

    /// B's governors change the limits on the lane from A.
    pub fn govern(&mut self, change: LimitChange) -> ExecutedBlock {
        let number = self.of(B).limits().inbound(A).expect("a lane").next_order();
        // The proofs in the vectors are of blocks whose orders have no deadline.
        let order =
            LimitOrder { deadline: Deadline::NONE, ..LimitOrder::new(LANE, number, change) };
        self.execute(B, signed(self, B, 2, order))
    }

    /// The exposure of `ledger` to `other` in asset 0.
    pub fn limits(&self, ledger: LedgerId, other: LedgerId) -> AssetLimits {
        self.of(ledger).limits().inbound(other).expect("a lane").assets()[0]
    }
}

#[test]
fn a_refund_over_the_cap_stays_in_suspense_until_the_governors_pay_it_out() {
    let mut net = network(1000);
    net.send(A, [transfer(B, BOB, 90)]);
    net.deliver_all(A, B);
    net.govern(set_cap(60));
    net.send(B, [transfer(A, NOBODY, 40)]);
    net.deliver_all(B, A);
    let arrival = net.deliver_all(A, B);
    let failure = MessageFailure {
        sequence: Sequence(1),
        reason: MessageError::Suspended,
        refusal: None,
        is_refunded: false,
    };
    assert_eq!(applied(&arrival).failures, [failure]);
    assert_eq!((net.balance(B, ALICE), net.limits(B, A).suspense), (OPENING - 40, 40));
    assert_eq!((net.in_flight(), net.limits(B, A).room()), (40, 1090));

    net.govern(set_cap(1000));
    let other_asset =
        LimitChange::PayOut { claim: 0, asset: AssetId(1), to: ALICE.into(), amount: 40 };
    for invalid in [pay_out(ALICE, 41), pay_out(NOBODY, 40), pay_out(NETTING, 40), other_asset] {
        assert_eq!(net.govern(invalid).events, []);
    }
    assert_eq!(net.balance(B, ALICE), OPENING - 40);

    net.govern(set_cap(0));
    net.govern(pay_out(ALICE, 40));
    assert_eq!(net.govern(pay_out(ALICE, 40)).events, []);
    let limits = net.limits(B, A);
    assert_eq!((limits.position, limits.suspense, limits.room()), (90, 0, 1090));
    assert_eq!((net.balance(B, ALICE), net.in_flight()), (OPENING, 0));
}

#[test]
fn a_pay_out_cannot_overflow_a_balance() {
    let mut net = Network::with(|it| (it.limits.cap, it.opening_balance) = (0, u128::MAX - 1000));
    net.mint(&[refund(MAX_AMOUNT)]);
    assert_eq!(net.govern(pay_out(BOB, MAX_AMOUNT)).events, []);
    assert_eq!(net.limits(B, A).suspense, MAX_AMOUNT);
}

#[test]
fn a_payroll_of_large_sums_is_paid_in_full_up_to_the_default_cap() {
    let opening = LimitsConfig::default().cap;
    let mut net = Network::with(|config| config.opening_balance = opening);
    for _ in 0..100 {
        let sent = net.send(A, [transfer(B, BOB, opening / 100)]);
        assert!(matches!(result(&sent), TransactionResult::Accepted(_)), "{:?}", result(&sent));
    }
    net.deliver_all(A, B);
    assert_eq!(net.balance(B, BOB), 2 * opening);
}

#[test]
fn only_a_sponsor_that_exists_gets_a_share_and_none_has_a_weight_of_zero() {
    let mut net = Network::new();
    let config = net.of(B).config().clone();
    let sponsors = config.accounts() + config.contracts.len() as u64;
    let executed = [(sponsors, 1), (0, 0), (sponsors - 1, 1)].map(|(sponsor, weight)| {
        let shares = vec![Share { sponsor, weight, quota: 1 << 20 }];
        let order = net.next_order(B, B, LimitChange::SetShares { shares });
        net.execute(B, Submission::LimitOrder(order)).events.len()
    });
    assert_eq!(executed, [0, 0, 1]);
}

#[test]
fn an_added_asset_is_issued_by_its_home_alone_and_moves_once_governors_set_a_cap() {
    let (mut net, gold) = (Network::new(), AssetId(4));
    let founders = net.keys.genesis.committee.clone();
    let info = AssetInfo { name: "XAU".into(), home: Some(A), decimals: 18 };
    let next = testing::adding(&founders, &[], &[info]);
    for ledger in [A, B] {
        net.execute(
            ledger,
            Submission::CommitteeChange(net.keys.change(Epoch(0), &founders, &next)),
        );
    }
    let handovers = [A, B]
        .map(|it| Handover::certified(net.certificate(it), &net.keys.genesis.committee, &next));
    for (ledger, handover) in [B, A].into_iter().zip(handovers) {
        net.execute(ledger, Submission::Handover(handover));
    }
    let held = |net: &Network, ledger| net.of(ledger).account(ALICE).unwrap().balances[4];
    assert_eq!([A, B].map(|it| held(&net, it)), [OPENING, 0]);

    let payload = Payload::Transfer { asset: gold, amount: 7, reference: Bytes::new() };
    let over_cap = ExecutionError::OverCap { destination: B, asset: gold, room: 0 };
    let sent = net.send(A, [request(B, ALICE, payload.clone())]);
    assert_eq!(result(&sent), &TransactionResult::Failed(over_cap));
    net.govern(LimitChange::SetCap { asset: gold, cap: 10 });
    net.deliver_all(B, A);
    net.send(A, [request(B, ALICE, payload)]);
    net.deliver_all(A, B);
    assert_eq!([A, B].map(|it| held(&net, it)), [OPENING - 7, 7]);
    assert_eq!([A, B].map(|it| net.of(it).host().locked(gold)), [Some(7), None]);
}

#[test]
fn the_first_block_after_a_stall_executes_no_order_that_has_expired_meanwhile() {
    for (stall_ms, executed) in [(0, 1), (7_200_000, 0)] {
        let mut net = Network::new();
        let deadline = Deadline(Some(net.time_ms + 3_600_000));
        let lane = Lane { source: A, destination: B };
        let mut order = LimitOrder { deadline, ..LimitOrder::new(lane, 0, LimitChange::Pause) };
        let network = net.keys.genesis.network;
        (0..2).for_each(|it| {
            order.approve(network, it, &tidewater_protocol::testing::governor_key(B, it))
        });
        net.time_ms += stall_ms;
        net.execute(B, Submission::LimitOrder(order));
        assert_eq!(net.of(B).limits().inbound(A).unwrap().next_order(), executed);
    }
}
