//! The audit works positions out for itself, and counts the suspense accounts.

use tidewater_harness::audit::{Kind, LedgerContents, MessageSummary, Promise::*};
use tidewater_ledger_state::{MessageError, MessageFailure};
use tidewater_net::{InitialLimits, Network};
use tidewater_protocol::{Budget, Height, LedgerId, LimitChange, Sequence};

use crate::in_memory_run::InMemoryRun;

/// The same run, judged as if the network file had named other limits than the ledgers enforced.
fn judged_under(change: fn(&mut InitialLimits)) -> Vec<tidewater_harness::audit::Promise> {
    let mut run = InMemoryRun::played();
    let contents = run.contents().unwrap();
    let mut description = run.network.file().clone();
    change(&mut description.parameters.limits);
    run.network = Network::new(description).unwrap();
    run.audit(&contents).violations.iter().map(|violation| violation.promise).collect()
}

#[test]
fn a_credit_beyond_a_cap_fails_the_run() {
    assert_eq!(judged_under(|_| {}), []);
    assert_eq!(judged_under(|limits| limits.cap = 10), [Limited]);
}

#[test]
fn a_source_that_sends_more_than_its_budget_and_a_burst_fails_the_run() {
    for (cost, due) in
        [([20 << 20, 0], &[][..]), ([22 << 20, 0], &[Limited]), ([0, 57_000_000], &[Limited])]
    {
        let broken = InMemoryRun::played().broken(|_, contents| {
            contents.ledgers[0].outboxes[1][0].cost = cost;
            contents.ledgers[1].inboxes[0].messages[0].cost = cost;
        });
        assert_eq!(broken, due, "{cost:?}");
    }
}

#[test]
fn an_order_without_its_announcement_fails_the_run() {
    let broken = InMemoryRun::played().broken(|_, contents| {
        let order = (Height(1), LimitChange::SetBudget(Budget::default()));
        contents.ledgers[1].inboxes[0].orders.push(order);
    });
    assert_eq!(broken, [Intact]);
}

/// Rewrites ledger 1's entry for a refund from ledger 0, as if that had gone to suspense.
fn suspend_a_refund(contents: &mut LedgerContents) -> MessageSummary {
    let inbox = &mut contents.ledgers[1].inboxes[0];
    let place = inbox.messages.iter().position(|it| it.kind == Kind::Refund).unwrap();
    let sequence = Sequence(place as u64);
    let entry = inbox.entries.iter_mut().find(|it| it.1.sequences.contains(&sequence)).unwrap();
    entry.1.failures.push(MessageFailure {
        sequence,
        reason: MessageError::Suspended,
        refusal: None,
        is_refunded: false,
    });
    entry.1.failures.sort_by_key(|it| it.sequence);
    inbox.messages[place]
}

/// Changes what ledger 1's replicas state: the refund's value in its recipient's balance, and in suspense.
fn restate(
    contents: &mut LedgerContents,
    refund: MessageSummary,
    is_credited: bool,
    is_in_suspense: bool,
) {
    for witness in &mut contents.ledgers[1].witnesses {
        let (balances, asset) = (witness.balances.as_mut().unwrap(), refund.asset.index());
        balances[refund.to as usize * 4 + asset] -=
            refund.amount as u128 * u128::from(!is_credited);
        witness.limits[0].assets[asset].suspense +=
            refund.amount as u128 * u128::from(is_in_suspense);
    }
}

#[test]
fn an_honest_refund_in_suspense_fails_the_run_though_the_sums_add_up() {
    let broken = InMemoryRun::played().broken(|_, contents| {
        let refund = suspend_a_refund(contents);
        restate(contents, refund, false, true);
    });
    assert_eq!(broken, [Intended]);
}

/// Ledger 0 is captured, so its refunds may meet the cap, and only the sums can show a fault.
#[test]
fn a_suspended_refund_is_in_suspense_alone_until_a_pay_out_moves_it_to_a_balance() {
    let mut run = InMemoryRun::played();
    run.run_context.captured.insert(LedgerId(0));
    for case in 0..8 {
        let [is_paid_out, is_credited, is_in_suspense] = [1, 2, 4].map(|bit| case & bit != 0);
        let broken = run.broken(|_, contents| {
            let refund @ MessageSummary { to, asset, amount, .. } = suspend_a_refund(contents);
            restate(contents, refund, is_credited, is_in_suspense);
            let pay_out = LimitChange::PayOut {
                claim: 0,
                asset,
                to: to.to_string().parse().unwrap(),
                amount: amount as u128,
            };
            contents.ledgers[1].inboxes[0]
                .orders
                .extend(is_paid_out.then_some((Height(3), pay_out)));
        });
        let adds_up = is_credited == is_paid_out && is_in_suspense != is_paid_out;
        assert_eq!(broken, if adds_up { &[][..] } else { &[Conserved] }, "case {case}");
    }
}

/// The run is judged as if no other ledger had held anything at genesis, so nothing was locked.
#[test]
fn a_home_that_releases_more_than_it_has_locked_fails_the_run() {
    let mut run = InMemoryRun::played();
    let contents = run.contents().unwrap();
    let mut description = run.network.file().clone();
    description.parameters.opening_balance = 0;
    run.network = Network::new(description).unwrap();
    let violations = format!("{:?}", run.audit(&contents).violations);
    assert!(violations.contains("more than it locked"), "{violations}");
}
