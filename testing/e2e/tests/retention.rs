//! A scenario with a short retention, as real processes on a small network.

mod driver;

use std::net::Ipv4Addr;

use serde_json::json;
use tidewater_deploy::{Shape, Topology};

#[test]
fn a_network_that_prunes_during_the_run_is_audited_from_its_first_block() {
    let report = driver::play(
        "network = { ledgers = 2, validators = 4, relayers = 1, retention_s = 5 }
        traffic = { accounts = 100, payload = { median = 8000, p99 = 16000, max = 16384 } }
        phase = [{ seconds = 35, rate = 400 }]
        fault = [{ at = 10, seconds = 5, do = 'pause', who = ['ledger/0/0'] }]
        expect.disk_gb = 5",
    );
    assert_ne!(report["audit"]["partial_replicas"], json!([]), "nothing was pruned");
}

#[test]
fn an_auditor_that_comes_after_the_pruning_says_that_it_could_not_audit() {
    let workspace = driver::Workspace::new();
    let shape = Shape { ledgers: 2, replicas: 4, validators: 4, relayers: 1, accounts: 100 };
    let mut topology = Topology::local(shape, Ipv4Addr::LOCALHOST.into()).expect("a topology");
    (topology.retention_s, topology.parameters.snapshot_ms) = (Some(1), 1000);
    topology.keep_bytes = Some(0);
    tidewater_deploy::init(&topology, &workspace.path(".tidewater")).expect("a network");
    let _up = workspace.up("");
    let scenario = "network.ledgers = 2
        traffic = { accounts = 100, from = [0], to = [1], payload = { median = 8000, p99 = 16000, max = 16384 } }
        phase = [{ seconds = 5, rate = 400 }]";
    std::fs::write(workspace.path("load.toml"), scenario).expect("the folder is writable");
    let mut result = json!(null);
    driver::eventually(|| {
        workspace.run("load load.toml");
        result = workspace.attempt("audit").1;
        result["passed"] == false
    });
    assert_eq!(result["audit"]["violations"], json!([]), "{result:#}");
    let said = result["violations"][0].as_str().expect("a reason");
    assert!(said.starts_with("could not audit"), "{said}");
}
