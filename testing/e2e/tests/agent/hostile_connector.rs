//! A hostile connector. It keeps the records of steps that it withdrew, and presents them later.
//! They are authentic, so only the agent's memory of its own headers can stop a fork.

use std::path::Path;

use tidewater_connector::api::{ConnectorError, EffectRefusal, Outgoing};
use tidewater_connector::pb::{BlockRequest, history_client::HistoryClient};
use tidewater_deploy::{Shape, Topology};
use tidewater_net::NodeName;
use tidewater_protocol::{Decode, Epoch, Header, Height, LedgerId, SignedHeader};

use crate::driver::{LONG_TIMEOUT, eventually};
use crate::memory_connector::Stage::{Delivered, Numbered, Taken, Waiting};
use crate::memory_connector::Store;
use crate::network::{BINARY, Network, agent, notice, transfer};

const SNAPSHOTS: u32 = 1;
const HEADERS: u32 = 2;

/// Makes ledger 0's connector commit no step after `last`, and lose every reply.
fn commit_until(network: &Network, last: u64) {
    network.connectors[0].set_hook(move |step, result| {
        let fails = step.step > last || result.is_some();
        if fails { Err(ConnectorError::Unavailable("injected".into())) } else { Ok(()) }
    });
}

/// Stops ledger 0's steps, and returns its store once the agent has failed to commit another.
fn stop(network: &Network) -> Store {
    let failures = || network.metric(0, "agent_sessions_failed_total").unwrap();
    commit_until(network, 0);
    let before = failures();
    eventually(|| failures() > before);
    network.store(0).clone()
}

/// Commits `sends` on a branch whose replies are all lost, until it `is_long_enough`. Then returns
/// that branch, and puts back the store from before it, with a payment of 20 waiting.
fn withdraw_a_branch(
    network: &Network,
    sends: impl IntoIterator<Item = Outgoing>,
    is_long_enough: impl Fn(&Store, u64) -> bool,
) -> Store {
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    let mut trunk = stop(network);
    sends.into_iter().for_each(|send| _ = network.send(0, send));
    commit_until(network, u64::MAX);
    eventually(|| is_long_enough(&network.store(0), trunk.last.step));
    let branch = stop(network);
    trunk.send(transfer(1, 20));
    *network.store(0) = trunk;
    branch
}

/// Lets ledger 0 go on to step `last`. Returns its header there, unless the agent refuses to sign.
fn sign_until(network: &Network, last: u64) -> Option<Header> {
    let mut signed = None;
    network.connectors[0].clear_hook();
    eventually(|| {
        signed = network.runtime.block_on(network.sources[0].header_at(Height(last))).ok();
        signed.is_some() || network.condition(0).is_some_and(|it| it.lost.is_some())
    });
    signed.map(|it| it.header().clone())
}

#[test]
fn the_stored_header_of_a_withdrawn_step_is_not_signed_beside_another() {
    let network = Network::start(2, |_| {});
    let branch = withdraw_a_branch(&network, [transfer(1, 10)], |it, at| it.last.step >= at + 2);
    let height = network.store(0).last.step + 1;
    if let Some(first) = sign_until(&network, height) {
        sign_until(&network, height + 2);
        let key = (HEADERS, height);
        network.store(0).records.insert(key, branch.records[&key].clone());
        let request =
            BlockRequest { from_height: height, with_deliveries: false, or_lane_from: None };
        let block =
            network.runtime.block_on(HistoryClient::new(network.channel(0, None)).block(request));
        let second = SignedHeader::from_bytes(block.unwrap().into_inner().finality).unwrap().header;
        panic!(
            "the agent signed {} and {} at height {}",
            first.digest(),
            second.digest(),
            second.height
        );
    }
    *network.store(0) = branch;
    network.audit();
    assert_eq!(network.balance(1, "bob"), 11);
}

#[test]
fn a_snapshot_on_a_withdrawn_branch_does_not_hide_a_certified_payment() {
    let network = Network::start(2, |_| {});
    // Two of these notices fill a step, and 32 MiB of steps bring on a snapshot. All are returned.
    let invalid = Outgoing { recipient: "".into(), ..notice(1, (1 << 20) - 1) };
    let sends = [transfer(1, 10)].into_iter().chain(vec![invalid; 36]);
    let has_snapshot =
        |it: &Store, at| it.records.range((SNAPSHOTS, at + 1)..(HEADERS, 0)).count() > 0;
    let mut branch = withdraw_a_branch(&network, sends, has_snapshot);
    let height = network.store(0).last.step + 1;
    let first = sign_until(&network, height);
    if first.is_some() {
        eventually(|| network.balance(1, "bob") == 21);
        assert!(stop(&network).last.step < branch.last.step - 1);
    }
    // The branch's older headers seem to have been pruned.
    branch.records.retain(|(log, _), _| *log != HEADERS);
    let next = branch.last.step + 1;
    *network.store(0) = branch;
    network.connectors[0].clear_hook();
    eventually(|| network.store(0).last.step >= next);
    let second = sign_until(&network, next).unwrap().outbound[1];
    assert_eq!(first.map_or(second, |it| it.outbound[1]), second, "the agent signed two lanes");
    network.audit();
    assert_eq!(network.balance(1, "bob"), 11);
}

#[test]
fn a_standby_that_shares_the_last_signed_header_refuses_a_store_that_was_rolled_back() {
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    let (host, standby) = (network.workspace.host(), NodeName::Replica(LedgerId(0), 1));
    // Another topology reserves a free port.
    let shape = Shape { ledgers: 2, replicas: 1, validators: 4, relayers: 1, accounts: 2 };
    let metrics = Topology::local(shape, [127, 0, 0, 1].into()).unwrap().nodes()[&agent(0)].metrics;
    std::fs::copy(host.config(agent(0)), host.config(standby)).unwrap();
    network.configure(&host.config(standby), "metrics", metrics.to_string());
    network.supervisor.start(standby, host.launch(standby, Path::new(BINARY))).unwrap();
    eventually(|| network.log(standby).contains("stands by"));

    // Only heartbeats follow the backup, so no validator sees a header that it lacks.
    eventually(|| network.metric(0, "lane_unacknowledged{destination=\"1\"}") == Some(0.0));
    let step = network.store(0).last.step;
    eventually(|| network.store(0).last.step > step + 2);
    let backup = network.store(0).clone();
    let height = backup.last.step + 1;
    let first = sign_until(&network, height).unwrap();
    // This reply makes the active agent exit.
    network.connectors[0].set_hook(|_, _| Err(ConnectorError::Misconfigured("injected".into())));
    eventually(|| !network.supervisor.take_unexpected_exits().is_empty());
    let newer = std::mem::replace(&mut *network.store(0), backup);
    let second = sign_until(&network, height);
    assert_eq!(second.map(|it| it.digest()), None, "the first agent signed {}", first.digest());
    *network.store(0) = newer;
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    network.audit();
}

#[test]
fn extreme_sends_and_silence_pass_no_cap_and_stop_no_other_lane_or_committee_change() {
    let network = Network::start(3, |topology| topology.parameters.limits.cap = 1000);
    // Every other effect is refused for an undefined reason, and the sends are not those debited.
    network.connectors[0].set_hook(|step, result| {
        let Some(result) = result else { return Ok(()) };
        let refusal = |index| EffectRefusal { index, reason: -1 };
        result.refusals = (0..step.effects.len() as u32).step_by(2).map(refusal).collect();
        for send in &mut result.sends {
            let turn = send.id as usize;
            send.amount = [0, 7, 30, (1 << 96) - 1, u128::MAX][turn % 5].to_string();
            (send.sender, send.expires_ms) = (Default::default(), [0, 1, u64::MAX][turn % 3]);
        }
        Ok(())
    });
    for _ in 0..10 {
        (0..60).for_each(|_| _ = network.send(0, transfer(1, 1)));
        eventually(|| [Waiting, Taken, Numbered].map(|it| network.store(0).count(it)) == [0; 3]);
    }
    assert!((1..=1000).contains(&network.balance(1, "bob")));

    // The connector now holds each reply until the test ends.
    let (_end, ended) = std::sync::mpsc::channel::<()>();
    network.connectors[0].set_hook(move |_, _| {
        _ = tokio::task::block_in_place(|| ended.recv());
        Ok(())
    });
    network.send(1, transfer(0, 1));
    let run = |line: &str| network.workspace.run(line);
    run("committee candidate validator/4");
    network.start_node("validator/4".parse().unwrap());
    run("committee propose next.toml --remove validator/0 --add validator-4.member");
    let keys = [1, 2, 3].map(|it| format!(".tidewater/hosts/local/keys/validator-{it}.vote.key"));
    run(&format!("committee approve next.toml {LONG_TIMEOUT} --key {}", keys.join(" ")));
    for source in &network.sources[1..] {
        let handovers = || network.runtime.block_on(source.handovers(Epoch(0)));
        eventually(|| handovers().is_ok_and(|it| it.certified.len() == 1));
    }
    assert_eq!(network.outcome(1, transfer(2, 1)), Delivered);
    assert_eq!(network.outcome(2, transfer(1, 1)), Delivered);
    assert!(network.supervisor.unexpected_exits().is_empty());
    assert_eq!(network.runtime.block_on(network.destinations[1].evidence()).unwrap(), []);
}
