//! A connector that breaks its obligations gets a clear error, and cannot make the agent sign a fork.

use tidewater_connector::api::{ConnectorError, EffectRefusal, Outgoing, StepResult};

use crate::driver::eventually;
use crate::memory_connector::{Stage::Delivered, Store};
use crate::network::{Network, agent, transfer};
use crate::restore::await_refusal;

/// Waits until the agent of ledger 0 has exited with an error that has these `words`.
#[track_caller]
fn await_exit(network: &Network, words: &str) {
    let mut exits = Vec::new();
    eventually(|| {
        exits = network.supervisor.take_unexpected_exits();
        !exits.is_empty()
    });
    let log = network.log(agent(0));
    let last = log.lines().last().unwrap();
    assert!(exits[0].name == agent(0) && last.contains(words), "{last}");
}

#[test]
fn an_oversized_repeated_or_malformed_result_stops_the_agent_before_it_signs() {
    type Tamper = fn(&mut StepResult);
    let cases: [(Tamper, &str); 8] = [
        (|it| it.step += 1, "has the number"),
        (|it| it.sends.push(it.sends[0].clone()), "which was taken before"),
        (|it| it.sends[0].id -= 1, "which was taken before"),
        (|it| it.sends[0].destination = "tokyo".into(), "did not ask for"),
        (|it| it.sends[0].data = vec![0; 2 << 20].into(), "which is oversized"),
        (|it| it.sends[0].sender = vec![0; 256].into(), "which is oversized"),
        (
            |it| it.sends.extend((1000..4000).map(|id| Outgoing { id, ..transfer(1, 1) })),
            "more than the agent asked for",
        ),
        (|it| it.refusals.push(EffectRefusal { index: 9, reason: 0 }), "not ascending indices"),
    ];
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    for (tamper, words) in cases {
        network.connectors[0].set_hook(move |_, result| {
            result.filter(|it| !it.sends.is_empty()).map(tamper);
            Ok(())
        });
        let send = network.send(0, transfer(1, 1));
        await_exit(&network, words);
        network.connectors[0].clear_hook();
        network.start_node(agent(0));
        eventually(|| network.store(0).stage(send) == Delivered);
    }
    network.connectors[0]
        .set_hook(|_, _| Err(ConnectorError::Misconfigured("fsync is off".into())));
    await_exit(&network, "misconfigured: fsync is off");
    network.connectors[0].clear_hook();
    network.start_node(agent(0));
    network.audit();
}

#[test]
fn altered_moved_or_missing_records_stop_the_agent_before_it_signs() {
    type Tamper = fn(&mut Store);
    let cases: [(Tamper, &str); 4] = [
        (
            |it| {
                let mut data = it.records[&(0, 2)].to_vec();
                data[1] ^= 1;
                it.records.insert((0, 2), data.into());
            },
            "record 2 of log 0 is damaged",
        ),
        (
            |it| _ = it.records.insert((0, 2), it.records[&(0, 1)].clone()),
            "record 2 of log 0 is damaged",
        ),
        (|it| _ = it.records.remove(&(0, 2)), "record 2 of log 0 is missing"),
        (|it| it.last.step -= 1, "but its records end at step"),
    ];
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    network.supervisor.kill(agent(0));
    // A step may still have been on its way to the connector.
    std::thread::sleep(std::time::Duration::from_millis(500));
    let intact = network.store(0).clone();
    for (tamper, words) in cases {
        tamper(&mut network.store(0));
        network.start_node(agent(0));
        await_exit(&network, words);
        *network.store(0) = intact.clone();
    }
    network.start_node(agent(0));
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    network.audit();
}

#[test]
fn a_connector_that_changes_the_result_of_a_signed_step_gets_no_second_header() {
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    // The step after the one that takes the send fails, so the one that took it stays the last.
    network.connectors[0].set_hook(|step, _| {
        match step.numbered.is_empty() && step.ledgers.is_empty() {
            true => Ok(()),
            false => Err(ConnectorError::Unavailable("injected".into())),
        }
    });
    network.send(0, transfer(1, 5));
    eventually(|| network.metric(0, "agent_sessions_failed_total") > Some(0.0));
    network.store(0).last.sends[0].recipient = "mallory".into();
    await_refusal(&network);
    network.connectors[0].clear_hook();
    network.start_node(agent(0));
    await_refusal(&network);
    network.store(0).last.sends[0].recipient = "bob".into();
    network.start_node(agent(0));
    network.audit();
}
