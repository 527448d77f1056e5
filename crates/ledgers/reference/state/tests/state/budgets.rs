//! Budgets and shares as the reference ledger's transactions and contracts meet them.

use tidewater_ledger_state::budget::{BACKLOG_S, Limit};
use tidewater_ledger_state::*;
use tidewater_protocol::*;

use crate::contracts::deploy;
use crate::fair_shares::{next, notice};
use crate::limit_orders::signed;
use crate::network::*;

impl Network {
    /// The next order of the governors of `destination`, about its lane from `source`.
    pub fn next_order(
        &self,
        source: LedgerId,
        destination: LedgerId,
        change: LimitChange,
    ) -> LimitOrder {
        let lanes = self.of(destination).limit_summaries();
        let number = lanes.iter().find(|it| it.source == source).expect("a lane").next_order;
        let order = LimitOrder::new(Lane { source, destination }, number, change);
        let Submission::LimitOrder(order) = signed(self, destination, 2, order) else { panic!() };
        order
    }

    pub fn set_budget(&mut self, source: LedgerId, destination: LedgerId, budget: Budget) {
        let order = self.next_order(source, destination, LimitChange::SetBudget(budget));
        assert_eq!(self.execute(destination, Submission::LimitOrder(order)).events.len(), 1);
    }

    fn set_share(
        &mut self,
        sponsor: AccountId,
        weight: u16,
        quota: u64,
    ) -> Result<bool, VerifyError> {
        let shares = vec![Share { sponsor: sponsor.0, weight, quota }];
        let order = self.next_order(A, A, LimitChange::SetShares { shares });
        let checked = self.of(A).check_limit_order(&order);
        let executed = self.execute(A, Submission::LimitOrder(order));
        assert_eq!(executed.events.len(), usize::from(checked.is_ok()));
        checked
    }
}

#[test]
fn a_captured_source_is_paused_for_the_fuel_that_it_burns_and_not_for_what_it_grants() {
    let mut net = Network::with(|config| config.limits.budget.fuel_per_s = 1);
    let [idle, burner] = ["", "(loop br 0)"].map(|code| deploy(&mut net, B, code));
    let calls = [idle, burner]
        .map(|to| vec![call(B, to, MAX_FUEL, "").body(&ALICE.address()).to_bytes(); 500]);
    let flood = Submission::Delivery(net.forge(&calls.concat()));
    (0..8).for_each(|_| _ = net.execute(B, flood.clone()));
    assert!((724..=774).contains(&net.cursor(A, B)), "{}", net.cursor(A, B));
    assert_eq!(net.of(B).pause(A), Some(Pause::OverBudget));
}

/// The lane to B has a budget 20 times that of the lane back, which carries the replies.
#[test]
fn users_who_fill_both_lanes_in_every_outage_make_neither_pause() {
    // With the default fuel, the calls would have to wait before their bytes have filled the lane.
    let fuel_per_s = 16_000_000;
    let mut net = Network::with(|config| config.limits.budget.fuel_per_s = fuel_per_s);
    let replier = deploy(&mut net, B, "(call $reply (i32.const 0) (i32.const 58000))");
    net.set_budget(A, B, Budget { bytes_per_s: 20_000, fuel_per_s });
    net.set_budget(B, A, Budget { bytes_per_s: 1000, ..Budget::default() });
    _ = (net.deliver_all(B, A), net.deliver_all(A, B));
    for _ in 0..4 {
        let (start_ms, calls) =
            (net.time_ms, Action::Send(vec![call(B, replier, MAX_FUEL, ""); 16]));
        let told = loop {
            net.time_ms += 50_000;
            net.send(B, [request(A, BOB, notice(50_000).payload)]);
            let greedy = next(&net, ALICE, calls.clone());
            match net.of(A).check_transaction(&greedy) {
                Err(InvalidTransaction::OverLimit(over))
                    if over.limit == (Limit::Backlog { ledger: B }) =>
                {
                    break over;
                }
                _ => _ = net.execute(A, greedy),
            }
        };
        assert!(net.time_ms - start_ms >= 1000 * BACKLOG_S && told.retry_after_ms > 0);
        let is_waiting = |net: &Network, (from, to)| net.cursor(from, to) < net.sent(from, to);
        while is_waiting(&net, (A, B)) || is_waiting(&net, (B, A)) {
            for (source, destination) in [(A, B), (B, A)] {
                if is_waiting(&net, (source, destination)) {
                    net.deliver_all(source, destination);
                }
                assert_eq!(net.of(destination).pause(source), None);
                net.execute(source, Submission::Acknowledgement(net.certificate(destination)));
                net.execute(
                    source,
                    tidewater_protocol::testing::confirmation(net.of(destination).header(), source),
                );
            }
        }
    }
    assert!(net.sent(B, A) > 2000, "most calls are answered: {}", net.sent(B, A));
}

fn with_default_limits() -> Network {
    Network::with(|config| {
        let usual = LedgerConfig::new(config.genesis.clone(), config.ledger, config.keys.clone());
        (config.limits, config.lane_limit) = (usual.limits, usual.lane_limit);
    })
}

#[test]
fn no_user_can_fill_a_lane_in_an_outage_of_twelve_minutes() {
    let net = with_default_limits();
    let mut limiter = net.of(A).rate_limiter();
    let (cheapest, payment) =
        (Action::Send(vec![notice(0); 1000]), Action::Send(vec![transfer(B, BOB, 1)]));
    let attacks =
        Vec::from_iter((10..60).map(|it| net.sign(A, AccountId(it), 0, cheapest.clone())));
    let (payment, mut queued) = (next(&net, ALICE, payment), 0);
    for _ in 0..12 * 60 * 20 {
        limiter.advance(50);
        queued += 1 + 1000 * attacks.iter().filter(|it| limiter.admit(it).is_ok()).count() as u64;
        assert_eq!(limiter.admit(&payment), Ok(()));
    }
    assert!((7_500_000..net.of(A).config().lane_limit).contains(&queued), "{queued}");
}

#[test]
fn a_weight_gives_its_sponsor_that_many_shares() {
    let mut net = Network::with(|config| config.keys = keys(10));
    assert_eq!(net.set_share(BOB, 7, 0), Ok(true));
    let mut limiter = net.of(A).rate_limiter();
    let greedy = Vec::from_iter(
        (0..10).map(|it| next(&net, AccountId(it), Action::Send(vec![notice(50_000)]))),
    );
    let mut got = [0; 10];
    for _ in 0..6000 {
        limiter.advance(50);
        for _ in 0..3 {
            greedy
                .iter()
                .zip(&mut got)
                .for_each(|(it, got)| *got += u64::from(limiter.admit(it).is_ok()));
        }
    }
    assert!((6 * got[0]..8 * got[0]).contains(&got[1]), "{got:?}");
}

#[test]
fn governors_cannot_promise_more_state_than_the_ledger_holds_or_take_back_what_is_in_use() {
    let mut net = Network::with(|config| config.state_bytes = 40 << 10);
    // Five sponsors have 4 KiB each and 5 KiB are spare. The example contract has the other 15.
    assert_eq!(
        net.set_share(BOB, 1, 5 << 10),
        Err(VerifyError::QuotasTooLarge { excess: 1 << 10 })
    );
    assert_eq!(net.set_share(NETTING, 1, 0), Ok(true));
    assert_eq!(net.set_share(ALICE, 1, 19 << 10), Ok(true));
    (0..20).for_each(|_| {
        assert!(matches!(crate::fair_shares::open(&mut net, ALICE), TransactionResult::Opened(_)))
    });
    assert_eq!(net.set_share(ALICE, 1, 0), Err(VerifyError::QuotasTooLarge { excess: 1 << 10 }));
    assert_eq!(net.set_share(AccountId(5), 1, 0), Err(VerifyError::InvalidShare { account: 5 }));
    assert_eq!(net.set_share(BOB, 0, 0), Err(VerifyError::InvalidShare { account: 1 }));
}

/// A verifier that accepts every transaction's signature.
struct AcceptAllSignatures;

impl TransactionVerifier for AcceptAllSignatures {
    fn is_signed(&mut self, _: &Transaction, _: NetworkId) -> bool {
        true
    }
}

impl Verifier for AcceptAllSignatures {}

#[test]
fn a_bank_whose_governors_allow_it_opens_a_million_customers() {
    let mut net = Network::with(|config| config.keys = keys(333_334));
    assert_eq!(net.set_share(ALICE, 1, 512_000_000), Ok(true));
    let template = next(&net, ALICE, Action::Open { key: key(BOB).verifying_key() });
    let opening = |nonce: u64| {
        let mut bytes = template.bytes().to_vec();
        bytes[10..18].copy_from_slice(&nonce.to_be_bytes());
        Item::from(Transaction::from_bytes(bytes.into()).unwrap())
    };
    let (mut state, mut verifier) = (net.of(A).clone(), AcceptAllSignatures);
    for number in 0..250 {
        let items = (4000 * number..4000 * (number + 1)).map(opening).collect();
        let block = Block { time_ms: 2000 + 250 * number, items, ..Block::default() };
        state.execute(&block, &mut verifier);
    }
    assert_eq!(state.state_bytes(ALICE), 512_000_000);
    assert!(state.account(AccountId(333_334 + 1_000_000)).is_some());
}

#[test]
fn a_leader_that_dates_its_blocks_ahead_gains_its_users_no_budget() {
    let mut net = Network::with(|config| config.limits.budget.fuel_per_s = 50_000_000);
    let calls = Action::Send(vec![call(B, NETTING, MAX_FUEL, ""); 4]);
    // For 60 s, one block in four has a later time than its parent.
    for block in 0..4000 {
        net.time_ms += if block % 4 == 0 { 60 } else { 0 };
        net.execute(A, next(&net, ALICE, calls.clone()));
    }
    assert!((3000..3100).contains(&net.sent(A, B)), "{} million fuel", net.sent(A, B));
}

/// Sends `calls` of the most fuel to B every two seconds for ten minutes, of which none is delivered.
/// Returns how many were admitted.
fn queue_calls(net: &mut Network, calls: usize) -> u64 {
    for _ in 0..300 {
        net.time_ms += 2000;
        net.send(A, vec![call(B, NETTING, MAX_FUEL, ""); calls]);
    }
    net.sent(A, B)
}

#[test]
fn an_outage_queues_only_seconds_of_fuel_and_payments_still_leave() {
    let mut net = Network::new();
    let queued = queue_calls(&mut net, 16);
    assert_eq!(queued, 160 + 16);
    assert_eq!(queue_calls(&mut with_default_limits(), 16), queued);
    let deferred = next(&net, ALICE, Action::Send(vec![call(B, NETTING, 1, "")]));
    let told = net.of(A).check_transaction(&deferred);
    let limit = Limit::QueuedFuel { ledger: B };
    assert!(matches!(told, Err(InvalidTransaction::OverLimit(it)) if it.limit == limit));
    for other in [transfer(B, BOB, 1), call(C, NETTING, 1, "")] {
        let other = next(&net, BOB, Action::Send(vec![other]));
        assert!(matches!(result(&net.execute(A, other)), TransactionResult::Accepted(_)));
    }

    net.deliver_all(A, B);
    net.execute(A, Submission::Acknowledgement(net.certificate(B)));
    net.execute(A, testing::confirmation(net.of(B).header(), A));
    assert!(matches!(result(&net.execute(A, deferred)), TransactionResult::Accepted(_)));
}

/// The busiest lane of `outage.toml` has 4.4 million fuel a second, and a budget of four times that.
#[test]
fn a_budget_of_four_times_the_calls_of_the_full_load_queues_ten_minutes_of_them() {
    let mut net = Network::with(|config| config.limits.budget.fuel_per_s = 17_500_000);
    assert_eq!(queue_calls(&mut net, 10), 3000);
}
