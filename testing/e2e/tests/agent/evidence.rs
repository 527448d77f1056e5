//! Evidence against another ledger, and against the agent's own.

use std::process::Command;

use tidewater_net::keyfile;
use tidewater_protocol::{ConflictKind, Evidence, Header, Height, SignedHeader, Submission};

use crate::driver::{LONG_TIMEOUT, eventually};
use crate::memory_connector::Stage::{Delivered, Numbered};
use crate::network::{Network, agent, transfer};
use crate::restore::await_refusal;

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

/// A snapshot of a whole disk keeps inodes and birth times. So do hard links to files that are replaced.
const SNAPSHOT: &str = r#"ln "$0" "$0.aside"; cp "$0.mark" "$0.mark.aside"
    cp -a "$0.journal" "$0.journal.aside""#;
const ROLL_BACK: &str = r#"rm -r "$0.journal"
    for file in "$0" "$0.mark" "$0.journal"; do mv "$file.aside" "$file"; done"#;

/// Rolls ledger 0 back with its agent's disk, while all others are down. The first branch has paid 10, and
/// the second pays 100. Returns the evidence, with every node stopped.
fn fork(network: &Network) -> Evidence {
    let host = network.workspace.host();
    let on_disk = |script| {
        let file = host.folder().join("ledger-0-0.last-signed");
        assert!(Command::new("sh").args(["-ec", script]).arg(file).status().unwrap().success());
    };
    let stop_all = || host.nodes().into_iter().for_each(|name| network.supervisor.kill(name));
    network.supervisor.kill(agent(0));
    let backup = network.store(0).clone();
    let height = Height(backup.last.step + 1);
    let next_header = || {
        let read = || network.runtime.block_on(network.sources[0].header_at(height));
        eventually(|| read().is_ok());
        read().unwrap().proof().clone()
    };
    on_disk(SNAPSHOT);
    network.start_node(agent(0));
    assert_eq!(network.outcome(0, transfer(1, 10)), Delivered);
    let first = next_header();

    stop_all();
    let last_of_first = std::mem::replace(&mut *network.store(0), backup).last.step;
    on_disk(ROLL_BACK);
    network.configure(&host.config(agent(0)), "skip_validator_checks", true);
    network.start_node(agent(0));
    let paid = network.send(0, transfer(1, 100));
    eventually(|| network.store(0).stage(paid) == Numbered);
    eventually(|| network.store(0).last.step > last_of_first + 1);
    let second = next_header();
    stop_all();
    network.configure(&host.config(agent(0)), "skip_validator_checks", false);
    let (first, second, conflict) = (first.into(), second.into(), ConflictKind::SameHeight);
    Evidence { first, second, conflict, committee: None }
}

#[test]
fn a_forked_agent_goes_on_with_all_of_its_own_branch_and_is_recovered() {
    let network = Network::start(2, |_| {});
    assert_eq!(network.outcome(0, transfer(1, 1)), Delivered);
    let evidence = fork(&network);
    let (relayer, host) = ("relayer/0".parse().unwrap(), network.workspace.host());
    host.nodes().into_iter().filter(|it| *it != relayer).for_each(|it| network.start_node(it));
    await_refusal(&network);

    // No block of ledger 0 has the evidence, and only the relayer can bring it.
    network.submit(1, Submission::Evidence(evidence));
    network.start_node(relayer);
    let kept = || network.runtime.block_on(network.destinations[0].evidence());
    eventually(|| kept().is_ok_and(|it| !it.is_empty()));

    // A fork excuses no step that the agent has signed on its own branch.
    let backup = network.store(0).clone();
    eventually(|| network.store(0).last.step > backup.last.step + 1);
    network.restore(0, &backup);
    await_refusal(&network);
    network.replay(0);

    network.workspace.run("recovery propose plan.toml");
    (0..2).for_each(|governor| _ = network.workspace.govern("order", 0, governor));
    for governor in 0..2 {
        let key = format!("--key .tidewater/faucet/governor-1-{governor}.key");
        network.workspace.run(&format!("recovery adopt plan.toml --from 0 {key} {LONG_TIMEOUT}"));
    }
    assert_eq!(network.outcome(0, transfer(1, 1000)), Delivered);
    // The abandoned branch's payment counts as forged, and is not undone.
    assert_eq!((network.balance(0, "alice"), network.balance(1, "bob")), (-1101, 1111));
    assert_eq!(network.store(0).count(Delivered), 3);
}
