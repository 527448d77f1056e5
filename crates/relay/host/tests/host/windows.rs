//! A source keeps no more waiting for a running ledger than that can apply in a few seconds, and no
//! more for an absent one than its share of disk.

use tidewater_host::budget::{Cost, Limit};
use tidewater_host::*;
use tidewater_protocol::*;

use crate::network::*;

/// Each of the two lanes into B may have six seconds of its budget.
const WINDOW: u64 = 6 * (4 << 20);
/// The cost of one of these notices, and of a large transaction of them.
const NOTICE: u64 = 16 << 10;
const BULK: usize = 64;

/// B is behind a connector.
fn network() -> Network {
    Network::with(|config| {
        config.limits.budget.bytes_per_s = 4 << 20;
        let edit = |it: &mut RegisterEntries| it.ledgers[B.index()].kind = LedgerKind::Connector;
        testing::edit_register(&mut config.genesis, edit);
    })
}

fn notices(from: AccountId, to: LedgerId, count: usize) -> Input {
    let text = vec![0; NOTICE as usize - 384].into();
    Input::Send(from, vec![request(to, BOB, Payload::Notice { text }); count])
}

/// Makes a block of A half a second later, and returns how many messages it sent to `to`.
fn offer(net: &mut Network, to: LedgerId, inputs: Vec<Input>) -> u64 {
    let before = net.sent(A, to);
    net.time_ms += 500;
    net.execute_block(A, true, inputs);
    net.sent(A, to) - before
}

fn order(net: &mut Network, source: LedgerId, destination: LedgerId, change: LimitChange) {
    let order = net.next_order(source, destination, change);
    assert_eq!(net.execute(destination, Submission::LimitOrder(order)).events.len(), 1);
}

fn restart(net: &mut Network, ledger: LedgerId) {
    let host = &mut net.ledgers[ledger.index()].host;
    let snapshot = HostSnapshot::from_bytes(host.snapshot().to_bytes()).expect("it decodes");
    *host = Host::restore(host.config().clone(), snapshot).expect("it is whole");
}

fn limit_met(net: &Network, to: LedgerId) -> Option<Limit> {
    Some(net.of(A).check_backlogs(&[(to, Cost::default())]).err()?.limit)
}

#[test]
fn an_outage_queues_for_a_connector_ledger_and_holds_up_nobody() {
    let mut net = network();
    for _ in 0..100 {
        assert_eq!(offer(&mut net, B, vec![notices(ALICE, B, BULK)]), BULK as u64);
        restart(&mut net, A);
    }
    assert!(net.sent(A, B) * NOTICE > 4 * WINDOW && net.of(A).awaits_acknowledgement(B));
    assert!(!net.of(A).awaits_acknowledgement(C) && !net.of(A).awaits_confirmation(B));
}

#[test]
fn a_full_share_of_disk_holds_up_only_its_lane_until_it_is_raised_or_confirmed() {
    let mut net = network();
    order(&mut net, A, A, LimitChange::SetQueue { bytes: 2 << 20 });
    order(&mut net, C, A, LimitChange::SetQueue { bytes: 1 << 30 });
    restart(&mut net, A);
    let fill = |net: &mut Network| {
        for to in [B, C].repeat(10) {
            offer(net, to, vec![notices(ALICE, to, BULK)]);
        }
        [B, C].map(|to| (net.sent(A, to) * NOTICE) >> 20)
    };
    // The block that passes the share is the last.
    assert_eq!((fill(&mut net), limit_met(&net, B)), ([3, 10], Some(Limit::Backlog { ledger: B })));
    order(&mut net, B, A, LimitChange::SetQueue { bytes: 4 << 20 });
    assert_eq!(fill(&mut net), [5, 20]);

    net.deliver_all(A, B);
    net.execute(A, Submission::Acknowledgement(net.certificate(B)));
    assert!(net.cursor(A, B) == net.sent(A, B) && net.of(A).awaits_confirmation(B));
    net.confirm(A, B);
    assert_eq!((limit_met(&net, B), net.of(A).awaits_confirmation(B)), (None, false));
}

#[test]
fn a_share_of_disk_lets_a_lane_pass_the_limit_of_genesis() {
    let mut net = Network::with(|config| config.lane_limit = 4);
    assert_eq!(offer(&mut net, B, vec![notices(ALICE, B, 5)]), 0);
    order(&mut net, B, A, LimitChange::SetQueue { bytes: 1 << 20 });
    assert_eq!([B, C].map(|to| offer(&mut net, to, vec![notices(ALICE, to, 5)])), [5, 0]);

    let tiny = net.next_order(B, A, LimitChange::SetQueue { bytes: 1000 });
    assert_eq!(
        net.of(A).limits().check_order(&tiny, &net.keys.genesis),
        Err(VerifyError::InvalidLimit)
    );
}

#[test]
fn an_outage_leaves_one_window_that_always_binds_and_an_acknowledgement_opens_it() {
    let mut net = network();
    order(&mut net, A, B, LimitChange::SetWindow { always_binds: true });
    net.deliver_all(B, A);
    _ = [A, B].map(|it| restart(&mut net, it));
    assert!(net.of(B).limit_summaries()[0].always_binds);
    for to in [B, C] {
        for _ in 0..20 {
            offer(&mut net, to, (0..3).map(|it| notices(AccountId(it), to, BULK)).collect());
        }
    }
    let [limited, free] = [B, C].map(|to| net.sent(A, to) * NOTICE);
    assert!((WINDOW / 2..WINDOW + (1 << 20) + 1).contains(&limited), "{limited}");
    assert!(free > 3 * WINDOW / 2, "{free}");
    assert_eq!(offer(&mut net, B, vec![notices(ALICE, B, BULK)]), 0);

    net.deliver_all(A, B);
    net.execute(A, Submission::Acknowledgement(net.certificate(B)));
    assert_eq!(offer(&mut net, B, vec![notices(ALICE, B, BULK)]), BULK as u64);
}

#[test]
fn a_sponsor_who_outruns_a_connector_ledger_keeps_no_modest_sponsor_out() {
    let mut net = network();
    for _ in 0..60 {
        let mut inputs = Vec::from_iter((0..3).map(|_| notices(ALICE, B, BULK)));
        inputs.push(notices(BOB, B, 1));
        assert_eq!(offer(&mut net, B, inputs) % BULK as u64, 1);
        assert!((net.sent(A, B) - net.cursor(A, B)) * NOTICE <= WINDOW);
        // B applies a quarter of the budget.
        let applied = net.cursor(A, B);
        net.execute(B, net.delivery(A, B, applied..applied + 32));
        net.execute(A, Submission::Acknowledgement(net.certificate(B)));
    }
}

fn as_chain(entry: &mut LedgerInfo) {
    entry.kind = LedgerKind::Evm;
    entry.own_limits = Some(EntryLimits { window_ms: 4000, ..entry.kind.usual_limits() });
}

/// B is an EVM chain, and every budget is the default.
fn network_with_chain() -> Network {
    let mut keys = testing::Testnet::under(Rules::TWO, 4, 3);
    testing::edit_register(&mut keys.genesis, |it| as_chain(&mut it.ledgers[B.index()]));
    Network::of_keys(keys, |_| {})
}

/// Offers a chain so many of the smallest messages each half second, for half a minute. Each second it
/// applies 650 of those that have waited two. Returns how many were sent in the 27 s after its first
/// acknowledgement, before which the window has only its base, and the most that ever waited.
fn offer_to_chain(count: usize) -> (u64, u64) {
    let (mut net, mut sizes, mut most) = (network_with_chain(), vec![0, 0], 0);
    let batch = || vec![request(B, BOB, Payload::Notice { text: Bytes::new() }); 50];
    for second in 0..30 {
        for _ in 0..2 {
            offer(&mut net, B, (0..count / 50).map(|_| Input::Send(ALICE, batch())).collect());
        }
        sizes.push(net.sent(A, B));
        let applied = net.cursor(A, B);
        most = most.max(net.sent(A, B) - applied);
        if sizes[second] > applied {
            net.execute(B, net.delivery(A, B, applied..sizes[second].min(applied + 650)));
            net.execute(A, Submission::Acknowledgement(net.certificate(B)));
        }
    }
    (net.sent(A, B) - sizes[4], most)
}

#[test]
fn no_user_leaves_a_chain_ten_seconds_of_work_and_500_a_second_are_not_held_up() {
    let (sent, most_waiting) = offer_to_chain(5000);
    assert!(sent > 15_000 && most_waiting < 6500, "{sent} {most_waiting}");
    assert_eq!(offer_to_chain(250).0, 27 * 500);
}

#[test]
fn a_halted_chain_is_queued_for_only_once_its_governors_have_ordered_that() {
    let mut net = network_with_chain();
    let outage =
        |net: &mut Network| (0..20).map(|_| offer(net, B, vec![notices(ALICE, B, 8)])).sum();
    assert!(net.of(B).limit_summaries()[0].always_binds);
    assert!((1..(1 << 20) / NOTICE).contains(&outage(&mut net)));
    order(&mut net, A, B, LimitChange::SetWindow { always_binds: false });
    net.deliver_all(B, A);
    assert_eq!(outage(&mut net), 160u64);
}

#[test]
fn a_chain_that_joins_gets_a_chains_budget_and_takes_no_huge_transaction() {
    let (mut net, newcomer) = (network_with_chain(), LedgerId(3));
    let mut entries = [testing::ledger_info(newcomer)];
    as_chain(&mut entries[0]);
    let (change, _) = net.step(A, |it| testing::adding(it, &entries, &[]));
    net.execute(A, Submission::CommitteeChange(change));
    let (host, granted) = (net.of(A), net.of(B).limit_summaries()[0].budget);
    let budgets = [B, newcomer, C].map(|it| host.limiter().budget(it));
    assert_eq!((budgets, granted.bytes_per_s), ([granted, granted, Budget::default()], 256 << 10));
    let takes = |to, bytes| host.config().check_costs(&[(to, Cost { bytes, fuel: 0 })]).is_ok();
    assert!(takes(newcomer, 512 << 10) && !takes(newcomer, 513 << 10) && takes(C, 6 << 20));
}
