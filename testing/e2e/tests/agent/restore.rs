//! A store that is restored to an earlier time.

use std::time::Duration;

use futures::StreamExt;
use tidewater_ledger_client::Client;
use tidewater_net::Dialer;
use tidewater_protocol::LedgerId;
use tokio::time::timeout;

use crate::driver::eventually;
use crate::memory_connector::Stage::Delivered;
use crate::network::{Network, agent, transfer};

/// Waits until ledger 0 says that it has lost a header, and checks that it then commits nothing.
#[track_caller]
pub fn await_refusal(network: &Network) {
    eventually(|| network.condition(0).is_some_and(|it| it.lost.is_some()));
    let step = network.store(0).last.step;
    std::thread::sleep(Duration::from_millis(1500));
    assert_eq!(network.store(0).last.step, step);
    assert_eq!(network.metric(0, "ledger_blocks_lost"), Some(1.0));
    assert_eq!(network.metric(0, "agent_active"), Some(0.0));
}

/// Starts the agent as on a new machine, so that only the validators know what it has signed.
fn start_afresh(network: &Network) {
    network.lose_agents_disk();
    network.start_node(agent(0));
}

#[test]
fn an_agent_without_its_journal_learns_of_a_restore_from_the_validators_and_no_order_lets_it_go_on()
{
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    let backup = network.store(0).clone();
    assert_eq!(network.outcome(0, transfer(1, 10)), Delivered);
    network.supervisor.kill(agent(0));
    *network.store(0) = backup;
    network.send(0, transfer(1, 100));
    start_afresh(&network);
    await_refusal(&network);
    let health = network.workspace.command("health").output().unwrap();
    let text = String::from_utf8(health.stdout).unwrap();
    assert!(!health.status.success() && text.contains("tidewater ledger succeed"), "{text}");

    // Whether the commands or the ledger refuse the order, nothing may come of it.
    network.workspace.attempt("recovery propose plan.toml");
    for governor in 0..2 {
        let key = format!("--key .tidewater/faucet/governor-0-{governor}.key");
        network.workspace.attempt(&format!("recovery order plan.toml --timeout 5 {key}"));
    }
    await_refusal(&network);
    assert_eq!(network.store(1).balance("bob"), 11);
    network.assert_no_fork();
}

#[test]
fn a_stream_of_an_agents_blocks_goes_on_in_the_same_history_after_a_replay() {
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    let backup = network.store(0).clone();
    assert_eq!(network.outcome(0, transfer(1, 10)), Delivered);
    let _context = network.runtime.enter();
    let client = Client::new(network.dir.network(), &Dialer::anonymous());
    let mut blocks = client.blocks(LedgerId(0), None).unwrap();
    let mut next = || {
        let block = network.runtime.block_on(timeout(Duration::from_secs(60), blocks.next()));
        block.unwrap().expect("the stream has ended").finality.header().clone()
    };
    let mut last = next();
    network.restore(0, &backup);
    network.replay(0);
    assert_eq!(network.outcome(0, transfer(1, 100)), Delivered);
    while last.lane_head(LedgerId(1)).size < 3 {
        let header = next();
        assert!(header.era == last.era && header.height > last.height);
        last = header;
    }
    network.audit();
}

#[test]
fn a_running_agent_notices_a_restore_and_goes_on_when_the_newer_store_is_back() {
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    // Only heartbeats follow the backup, so no validator has seen a header that it lacks.
    eventually(|| network.metric(0, "lane_unacknowledged{destination=\"1\"}") == Some(0.0));
    let backup = network.store(0).clone();
    eventually(|| network.store(0).last.step > backup.last.step + 2);
    let newer = std::mem::replace(&mut *network.store(0), backup);
    await_refusal(&network);
    network.start_node(agent(0));
    await_refusal(&network);
    *network.store(0) = newer;
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    network.audit();
}

#[test]
fn an_agent_signs_nothing_until_a_quorum_of_validators_has_answered() {
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    let validators = ["validator/0", "validator/1"].map(|name| name.parse().unwrap());
    validators.iter().for_each(|name| network.supervisor.kill(*name));
    start_afresh(&network);
    // Not even the operator's word replaces the validators.
    let word = network.workspace.host().folder().join("ledger-0-0.last-signed.store-is-current");
    std::fs::write(word, "").unwrap();
    eventually(|| network.condition(0).is_some_and(|it| it.awaits_validators));
    let step = network.store(0).last.step;
    std::thread::sleep(Duration::from_millis(1500));
    assert_eq!(network.store(0).last.step, step);
    network.start_node(validators[0]);
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
}
