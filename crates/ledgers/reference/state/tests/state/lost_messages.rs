//! The known issues of the messages that a restored ledger's lost history had sent or applied.

use tidewater_ledger_state::*;
use tidewater_protocol::testing::{abandonment, finalize, governor_key};
use tidewater_protocol::*;

use crate::contracts::deploy;
use crate::network::*;

const CALL_C: &str = "(call $call (i32.const 2) (i64.const 1) (i32.const 0) (i32.const 8))";

/// Restores B by an order that is signed until `until_ms`. An earlier release's has no such time.
fn restore(net: &mut Network, backup: Backup, until_ms: Option<u64>) {
    let lost = finalize(net.of(B).header());
    net.restore(B, backup);
    let recovery = net.keys.recovery(B, Era(1), Epoch(0), &net.keys.genesis.committee);
    let digest = Abandonment::digest(&recovery, until_ms, net.keys.genesis.network);
    let approvals = (0..2).map(|it| (it, governor_key(B, it).sign_digest(&digest))).collect();
    let lost = Some(Abandonment { approvals, until_ms, ..abandonment(&recovery, lost) });
    net.execute(B, Submission::Recovery { recovery, lost });
    assert_eq!(net.of(B).header().era, Era(1));
}

/// Gives B the outcomes that `source` has, and the lost `sends` that it has applied.
fn reconcile(
    net: &mut Network,
    source: LedgerId,
    sends: &[LostSend],
    amend: impl Fn(&mut Reconciliation),
) {
    let log = net.of(source).relay_state().outcome_log(B, net.of(source).header());
    let mut order = Reconciliation {
        known_from: log.known_from,
        decided: log.decided,
        answers_end: Sequence(net.sent(source, B)),
        has_all_sends: true,
        lists_replies: true,
        ..Reconciliation::deferral(Lane { source, destination: B }, Era(1))
    };
    amend(&mut order);
    let known = log.refusals().filter(|it| it.0 >= order.known_from);
    let refusals = Vec::from_iter(known.map(|it| (it.0, it.1.to_bytes()[0])));
    let page = ReconciliationPage::split(&refusals, sends).remove(0);
    order.pages = vec![page.digest()];
    submit(net, order, page);
    assert_eq!(net.of(B).relay_state().loss(source), None);
}

fn submit(net: &mut Network, mut order: Reconciliation, page: ReconciliationPage) {
    (0..2).for_each(|it| order.approve(net.keys.genesis.network, it, &governor_key(B, it)));
    net.execute(B, Submission::Reconciliation { order, index: 0, page });
}

/// Shows `source` the outcomes of its messages to B, all of which were delivered.
fn acknowledge(net: &mut Network, source: LedgerId) {
    net.execute(source, Submission::Acknowledgement(net.certificate(B)));
    let log = net.of(source).relay_state().outcome_log(B, net.of(source).header());
    assert_eq!(log.decided.0, net.sent(source, B));
}

/// The digests by which a reconciliation would list the calls that a block has sent to C.
fn calls_to_c(executed: &ExecutedBlock) -> Vec<Digest> {
    let batches = executed.sent.iter().filter(|it| it.lane().destination == C);
    let bodies = batches.flat_map(|batch| batch.iter().filter_map(|it| Body::parse(it.1)));
    let calls = bodies.filter(|it| matches!(it.content, Content::Call { .. }));
    calls.map(|it| it.lost_digest()).collect()
}

#[test]
#[should_panic(expected = "a delivered call has failed")] // Known issue ycore-2
fn a_delivered_call_does_not_fail_if_the_lanes_are_delivered_in_another_order() {
    // A call with an input opens the contract, and one without traps until then.
    let source = r#"(module
        (import "tidewater" "input_size" (func $input_size (result i32)))
        (import "tidewater" "get" (func $get (param i32 i32 i32 i32) (result i32)))
        (import "tidewater" "set" (func $set (param i32 i32 i32 i32)))
        (memory (export "memory") 1)
        (func (export "handle")
          (if (call $input_size)
            (then (call $set (i32.const 0) (i32.const 1) (i32.const 8) (i32.const 1))))
          (if (i32.eqz (call $get (i32.const 0) (i32.const 1) (i32.const 8) (i32.const 1)))
            (then unreachable))))"#;
    let mut net = Network::new();
    let deployed = net.act(B, Action::Deploy { code: assemble(source.as_bytes()).expect("valid") });
    let &TransactionResult::Deployed(contract) = result(&deployed) else { panic!("{deployed:?}") };
    let backup = net.back_up(B);
    for (source, input) in [(C, "open"), (A, "")] {
        net.send(source, [call(B, contract, 50_000, input)]);
        assert_eq!(reasons(&net.deliver_all(source, B)), []);
        acknowledge(&mut net, source);
    }

    restore(&mut net, backup, Some(1000));
    for source in [A, C] {
        reconcile(&mut net, source, &[], |_| {});
    }
    for source in [A, C] {
        assert_eq!(reasons(&net.deliver_all(source, B)), [], "a delivered call has failed");
    }
}

/// Whether a call that was refused as expired runs after a restore, if its source knows the
/// outcomes from `known_from` on.
fn refused_call_runs(known_from: u64) -> bool {
    let mut net = Network::new();
    let write = "(call $set (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 1))";
    let contract = deploy(&mut net, B, write);
    let backup = net.back_up(B);
    net.send(A, [SendRequest { expires_ms: Some(1500), ..call(B, contract, 50_000, "") }]);
    net.time_ms = 2000;
    assert_eq!(reasons(&net.deliver_all(A, B)), [MessageError::Expired]);
    net.deliver_all(B, A);

    restore(&mut net, backup, Some(2000));
    reconcile(&mut net, A, &[], |it| it.known_from = Sequence(known_from));
    reconcile(&mut net, C, &[], |_| {});
    net.deliver_all(A, B);
    assert_eq!(net.cursor(A, B), 1);
    net.of(B).contract(contract).expect("a contract").get(b"").is_some()
}

#[test]
#[should_panic(expected = "a refused call has run")] // Known issue ycore-1
fn a_refused_call_does_not_run_if_its_source_has_pruned_the_refusal() {
    assert!(!refused_call_runs(0));
    assert!(!refused_call_runs(1), "a refused call has run");
}

/// The failures after a restore of a call that ran before its expiry at 1,500 ms. Its source has no
/// outcome, and C has applied its onward call under a certificate of `certified_ms`.
fn failures_of_a_call_that_ran(certified_ms: u64) -> Vec<MessageError> {
    let mut net = Network::new();
    let contract = deploy(&mut net, B, CALL_C);
    let backup = net.back_up(B);
    net.send(A, [SendRequest { expires_ms: Some(1500), ..call(B, contract, 50_000, "") }]);
    let onward = LostSend {
        era: Era(0),
        sequence: Sequence(0),
        from: contract.address(),
        to: BOB.address(),
        body: LostSend::dated(calls_to_c(&net.deliver_all(A, B))[0], certified_ms),
        value: None,
        refusal: None,
    };
    net.time_ms = certified_ms;
    net.execute_block(B, true, Vec::new());
    net.deliver_all(B, C);

    net.time_ms = 2000;
    restore(&mut net, backup, Some(2000));
    reconcile(&mut net, A, &[], |_| {});
    reconcile(&mut net, C, &[onward], |_| {});
    // An expired call waits until the other lanes have been delivered again.
    net.deliver_all(C, B);
    reasons(&net.deliver_all(A, B))
}

#[test]
#[should_panic(expected = "a call that had run is refused")] // Known issue xfix-5
fn a_call_that_ran_in_time_does_not_expire_if_its_onward_call_was_certified_late() {
    assert_eq!(failures_of_a_call_that_ran(1500), []);
    assert_eq!(failures_of_a_call_that_ran(1501), [], "a call that had run is refused");
}

#[test]
#[should_panic(expected = "the onward call has left twice")] // Known issue ucore-1
fn a_restore_does_not_repeat_an_onward_call_that_its_destination_has_pruned() {
    let mut net = Network::new();
    let contract = deploy(&mut net, B, CALL_C);
    let backup = net.back_up(B);
    net.send(A, [call(B, contract, 50_000, "")]);
    assert_eq!(calls_to_c(&net.deliver_all(A, B)).len(), 1);
    net.deliver_all(B, C);
    acknowledge(&mut net, A);

    restore(&mut net, backup, Some(1000));
    reconcile(&mut net, A, &[], |_| {});
    reconcile(&mut net, C, &[], |it| it.has_all_sends = false);
    assert_eq!(calls_to_c(&net.deliver_all(A, B)), [], "the onward call has left twice");
}

/// The failure of a new payment to an account that never existed. B was restored, and C is gone.
fn failures_of_a_mistyped_payment(until_ms: Option<u64>) -> Vec<MessageError> {
    let mut net = Network::new();
    let backup = net.back_up(B);
    net.execute_block(B, true, Vec::new());
    restore(&mut net, backup, until_ms);
    reconcile(&mut net, A, &[], |_| {});
    let deferral = Reconciliation::deferral(Lane { source: C, destination: B }, Era(1));
    submit(&mut net, deferral, ReconciliationPage::default());
    net.send(A, [transfer(B, AccountId(9999), 1)]);
    reasons(&net.deliver_all(A, B))
}

#[test]
#[should_panic(expected = "it is not refunded")] // Known issue ycore-3
fn a_ledger_that_an_earlier_release_restored_beside_a_gone_one_refunds_a_mistyped_payment() {
    let refunded = [MessageError::UnknownRecipient];
    assert_eq!(failures_of_a_mistyped_payment(Some(1000)), refunded);
    assert_eq!(failures_of_a_mistyped_payment(None), refunded, "it is not refunded");
}

#[test]
#[should_panic(expected = "it is debited from nobody")] // Known issue agent-3
fn a_lost_payment_that_its_destination_has_pruned_is_debited_again() {
    let mut net = Network::new();
    let backup = net.back_up(B);
    net.send(B, [transfer(A, BOB, 10)]);
    net.deliver_all(B, A);
    assert_eq!(net.balance(A, BOB), OPENING + 10);

    restore(&mut net, backup, Some(1000));
    reconcile(&mut net, A, &[], |it| it.has_all_sends = false);
    reconcile(&mut net, C, &[], |_| {});
    assert_eq!(net.balance(B, ALICE), OPENING - 10, "it is debited from nobody");
}
