//! Each kind of message and each way in which a send ends, with no faults.

use serde_json::Value;
use tidewater_connector::api::{ConnectorError, Outgoing};
use tidewater_deploy::Kind;
use tidewater_protocol::Epoch;

use crate::driver::{LONG_TIMEOUT, eventually};
use crate::memory_connector::Stage::{Delivered, Refused, Returned};
use crate::network::{NAMES, Network, agent, notice, transfer};

#[test]
fn a_send_is_delivered_refused_and_refunded_or_returned_with_its_reason() {
    let network = Network::start(2, |topology| topology.parameters.limits.cap = 1000);
    let outcome = |send| network.outcome(0, send);
    assert_eq!(outcome(Outgoing { data: "invoice 7".into(), ..transfer(1, 250) }), Delivered);
    assert_eq!(outcome(notice(1, 1 << 20)), Delivered);
    assert_eq!(network.outcome(1, transfer(0, 50)), Delivered);
    assert_eq!(
        Vec::from_iter(network.store(0).ledgers.iter().map(|it| it.name.clone())),
        [NAMES[1]]
    );

    network.store(1).closed.insert("carol".into());
    for (send, reason) in [
        (Outgoing { recipient: "nobody".into(), ..transfer(1, 7) }, "unknown_recipient"),
        (Outgoing { recipient: "carol".into(), ..transfer(1, 7) }, "declined"),
        (Outgoing { recipient: "carol".into(), ..notice(1, 5) }, "declined"),
        (Outgoing { expires_ms: 1, ..transfer(1, 7) }, "expired"),
    ] {
        assert_eq!(outcome(send), Refused(reason.into()));
    }
    for (send, reason) in [
        (transfer(1, 801), "over_cap"),
        (transfer(0, 1), "unknown_ledger"),
        (transfer(2, 1), "unknown_ledger"),
        (Outgoing { asset: "XYZ".into(), ..transfer(1, 1) }, "unknown_asset"),
        (Outgoing { amount: "1.5".into(), ..transfer(1, 1) }, "invalid"),
        (transfer(1, 1 << 100), "invalid"),
        (Outgoing { recipient: vec![b'b'; 65].into(), ..transfer(1, 1) }, "invalid"),
    ] {
        assert_eq!(outcome(send), Returned(reason.into()));
    }
    assert_eq!(outcome(transfer(1, 800)), Delivered);
    network.audit();
    assert_eq!((network.balance(0, "alice"), network.balance(0, "bob")), (-1050, 50));
    assert_eq!((network.balance(1, "alice"), network.balance(1, "bob")), (-50, 1050));
}

#[test]
fn a_reference_ledger_pays_an_agents_ledger_and_is_paid_and_its_call_is_refused() {
    let network = Network::of_kinds(&[Kind::Connector, Kind::Reference], |_| {});
    let send =
        |what| network.workspace.run(&format!("send {what} --from 1/5 --to 0/bob {LONG_TIMEOUT}"));
    assert_eq!(network.outcome(0, Outgoing { recipient: "5".into(), ..transfer(1, 9) }), Delivered);
    assert_eq!(network.outcome(0, transfer(1, 9)), Refused("unknown_recipient".into()));
    send("call --hex 00");
    send("transfer --amount 3");
    eventually(|| network.balance(0, "bob") > 0);
    let calls = network.metric(0, "messages_refused_total{reason=\"WrongRecipient\"}");
    assert_eq!((calls, network.store(0).effects.len()), (Some(1.0), 2));
}

#[test]
fn an_agent_hands_over_and_follows_handovers_that_it_missed() {
    let network = Network::start(2, |_| {});
    let run = |line: &str| -> Value { network.workspace.run(line) };
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    network.supervisor.kill(agent(1));
    for (leaver, newcomer) in [(0, 4), (1, 5)] {
        run(&format!("committee candidate validator/{newcomer}"));
        network.start_node(format!("validator/{newcomer}").parse().unwrap());
        let (file, keys) = (format!("{newcomer}.toml"), ".tidewater/hosts/local/keys/validator");
        run(&format!(
            "committee propose {file} --remove validator/{leaver} --add validator-{newcomer}.member"
        ));
        let keys = [1, 2, 3].map(|number| format!("{keys}-{number}.vote.key")).join(" ");
        run(&format!("committee approve {file} {LONG_TIMEOUT} --key {keys}"));
        network.send(0, transfer(1, 1));
    }
    network.start_node(agent(1));
    network.send(1, transfer(0, 1));
    network.audit();
    for source in &network.sources {
        let handovers = || network.runtime.block_on(source.handovers(Epoch(0)));
        eventually(|| handovers().is_ok_and(|it| it.certified.len() == 2));
    }
    network.start_node(agent(0));
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
}

#[test]
fn an_agents_ledger_joins_a_running_network_of_agents() {
    let mut network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    network.workspace.run("ledger candidate new-york --kind connector --socket joining.sock");
    network.add_connector();
    network.start_node(agent(2));
    let run = |line: &str| network.workspace.run(line);
    run("committee propose join.toml --add-ledger new-york.ledger");
    let keys = [1, 2, 3].map(|it| format!(".tidewater/hosts/local/keys/validator-{it}.vote.key"));
    run(&format!("committee approve join.toml {LONG_TIMEOUT} --key {}", keys.join(" ")));
    eventually(|| (0..3).all(|ledger| network.store(ledger).ledgers.len() == 2));
    assert_eq!(network.outcome(0, transfer(2, 1)), Returned("over_cap".into()));
    for (from, to) in [(0, 2), (2, 0)] {
        let key = format!("--key .tidewater/faucet/governor-{to}");
        for order in [format!("set {from}/{to} --cap 5"), format!("resume {from}/{to}")] {
            run(&format!("limits {order} {key}-0.key {key}-1.key {LONG_TIMEOUT}"));
        }
    }
    // The announcement of the cap is ahead of this notice on its lane.
    assert_eq!(network.outcome(2, notice(0, 1)), Delivered);
    assert_eq!(network.outcome(0, transfer(2, 300)), Delivered);
    (0..3).for_each(|ledger| network.start_node(agent(ledger)));
    assert_eq!(network.outcome(2, transfer(0, 100)), Delivered);
    network.audit();
}

// database-56
#[test]
fn returns_that_fail_a_step_together_are_spread_over_several() {
    let network = Network::start(2, |topology| topology.parameters.limits.cap = 1000);
    // Each failure also makes the agent replay its steps, after which it must return none twice.
    network.connectors[0].set_hook(|request, _| match request.returned.len() {
        ..=20 => Ok(()),
        _ => Err(ConnectorError::Unavailable("too many returns".into())),
    });
    let mut store = network.store(0);
    (0..100).for_each(|_| _ = store.send(transfer(1, 1001)));
    drop(store);
    eventually(|| network.store(0).count(Returned("over_cap".into())) == 100);
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    network.audit();
}
