//! Evidence against another ledger.

use tidewater_net::keyfile;
use tidewater_protocol::{ConflictKind, Evidence, Header, SignedHeader, Submission};

use crate::driver::eventually;
use crate::memory_connector::Stage::{Delivered, Numbered};
use crate::network::{Network, agent, transfer};

#[test]
fn an_agent_keeps_evidence_of_a_fork_across_a_restart_and_freezes_only_that_lane() {
    let network = Network::start(3, |_| {});
    assert_eq!(network.outcome(1, transfer(0, 1)), Delivered);
    let config = tidewater_agent::Config::load(&network.workspace.host().config(agent(1))).unwrap();
    let first = network.runtime.block_on(network.sources[1].newest()).unwrap().proof().clone();
    let header = Header { time_ms: first.header.time_ms + 1, ..first.header.clone() };
    let signature = header.sign(&keyfile::read_signing_key(&config.key).unwrap());
    let second = SignedHeader { revision: 0, header, signatures: vec![(0, signature)] };
    let (first, second, conflict) = (first.into(), second.into(), ConflictKind::SameHeight);
    let evidence = Evidence { first, second, conflict, committee: None };
    network.submit(0, Submission::Evidence(evidence.clone()));

    let frozen = network.send(1, transfer(0, 10));
    network.start_node(agent(0));
    assert_eq!(network.outcome(2, transfer(0, 100)), Delivered);
    eventually(|| network.store(1).stage(frozen) == Numbered);
    eventually(|| network.metric(0, "lane_frozen{source=\"1\"}") == Some(1.0));
    let kept = || network.runtime.block_on(network.destinations[0].evidence());
    eventually(|| kept().is_ok_and(|kept| kept.iter().map(Evidence::id).eq([evidence.id()])));
    assert_eq!(network.balance(0, "bob"), 101);
}
