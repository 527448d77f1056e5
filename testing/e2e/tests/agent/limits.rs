//! Budgets, full lanes, pauses, caps and the suspense account.

use tidewater_connector::SubmitResult;
use tidewater_connector::api::{EffectKind, Outgoing};
use tidewater_protocol::{AssetId, Budget, LimitChange};

use crate::driver::eventually;
use crate::memory_connector::Stage::{self, Delivered, Refused, Waiting};
use crate::network::{Network, agent, notice, transfer};

#[test]
fn sends_over_a_budget_stay_waiting_and_delay_no_other_lane() {
    let network = Network::start(3, |_| {});
    let budget = |bytes_per_s| LimitChange::SetBudget(Budget { bytes_per_s, fuel_per_s: 1000 });
    network.submit(1, network.order(0, 1, 0, budget(1000)));
    // The announcement is ahead of this message on its lane.
    assert_eq!(network.outcome(1, notice(0, 1)), Delivered);
    (0..600).for_each(|_| _ = network.send(0, notice(1, 100_000)));
    eventually(|| network.metric(0, "lane_held{destination=\"1\"}") > Some(0.0));
    network.start_node(agent(0));
    assert_eq!(network.outcome(0, transfer(2, 1)), Delivered);
    let count = |stage| network.store(0).count(stage);
    assert!(count(Waiting) > 300 && count(Stage::Taken) < 50, "{}", count(Waiting));
    assert_eq!(network.metric(1, "lane_paused{source=\"0\"}"), Some(0.0));
    network.submit(1, network.order(0, 1, 1, budget(1 << 30)));
    network.audit();
    assert_eq!(count(Delivered), 601);
}

#[test]
fn a_paused_lane_fills_up_and_delays_no_other_and_loses_nothing() {
    let network = Network::start(3, |topology| topology.parameters.lane_limit = 100);
    network.submit(1, network.order(0, 1, 0, LimitChange::Pause));
    (0..2500).for_each(|_| _ = network.send(0, transfer(1, 1)));
    eventually(|| network.store(0).count(Stage::Numbered) == 100);
    assert_eq!(network.outcome(0, transfer(2, 1)), Delivered);
    assert_eq!(network.outcome(2, transfer(1, 1)), Delivered);
    assert_eq!(network.store(0).count(Stage::Numbered), 100);
    assert!(network.store(0).count(Waiting) > 0);
    network.submit(1, network.order(0, 1, 1, LimitChange::Resume));
    network.audit();
    assert_eq!(network.balance(1, "bob"), 2501);
}

#[test]
fn a_refused_transfer_takes_no_room_under_the_cap_and_one_over_the_cap_is_refunded() {
    let network = Network::start(2, |_| {});
    let relayer = "relayer/0".parse().unwrap();
    assert_eq!(network.outcome(0, notice(1, 1)), Delivered);
    network.supervisor.kill(relayer);
    network.submit(1, network.order(0, 1, 0, LimitChange::SetCap { asset: AssetId(0), cap: 100 }));
    let sends = [
        Outgoing { recipient: "nobody".into(), ..transfer(1, 60) },
        transfer(1, 60),
        transfer(1, 41),
        transfer(1, 40),
    ];
    let mut store = network.store(0);
    let ids = sends.map(|send| store.send(send));
    drop(store);
    eventually(|| network.store(0).count(Stage::Numbered) == 4);
    network.start_node(relayer);
    network.audit();
    let expected =
        [Refused("unknown_recipient".into()), Delivered, Refused("over_cap".into()), Delivered];
    assert_eq!(ids.map(|id| network.store(0).stage(id)), expected);
    assert_eq!((network.balance(0, "alice"), network.balance(1, "bob")), (-100, 100));
}

#[test]
fn a_refund_to_a_closed_account_is_suspended_until_the_governors_name_an_open_one() {
    let network = Network::start(2, |_| {});
    network.store(0).closed.insert("alice".into());
    let refused = network.outcome(0, Outgoing { recipient: "nobody".into(), ..transfer(1, 70) });
    assert_eq!(refused, Refused("unknown_recipient".into()));
    let suspense = || network.metric(0, "lane_suspense{source=\"1\",asset=\"0\"}");
    eventually(|| suspense() == Some(70.0));

    let pay_out = |to: &str| LimitChange::PayOut {
        claim: 0,
        asset: AssetId(0),
        to: to.parse().unwrap(),
        amount: 70,
    };
    let submit = || {
        network.runtime.block_on(network.destinations[0].submit(network.order(
            1,
            0,
            0,
            pay_out("alice"),
        )))
    };
    eventually(|| submit() == SubmitResult::Accepted);
    eventually(|| network.store(0).effects.iter().any(|(it, _)| it.kind() == EffectKind::PayOut));
    network.start_node(agent(0));
    network.submit(0, network.order(1, 0, 0, pay_out("carol")));
    eventually(|| suspense() == Some(0.0));
    assert_eq!((network.balance(0, "alice"), network.balance(0, "carol")), (-70, 70));
}
