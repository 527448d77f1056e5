//! `tidewater up --kinds`: PostgreSQL servers that `up` creates, runs, restarts and ends.
#![allow(clippy::unwrap_used)]

mod driver;

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use driver::{SMALL, Up, Workspace, eventually, is_alive, signal};
use rustix::process::Signal;
use tidewater_deploy::children;
use tidewater_postgres::ServerPrograms;

const FLAGS: &str =
    "--kinds postgres,postgres --ledgers 3 --validators 4 --relayers 1 --accounts 30";

/// What `psql` prints for a statement, at the URL that `up` gave for a ledger.
fn psql(up: &Up, ledger: &str, sql: &str) -> String {
    let url = up.ready["ledgers"]["databases"][ledger]["application"].as_str().unwrap();
    let mut psql = Command::new(ServerPrograms::find().unwrap().path("psql"));
    let output = psql.args([url, "-XAtc", sql]).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap().trim().into()
}

fn pay(up: &Up, key: &str) {
    let sql =
        format!("select ledger.pay('{key}', '0', 'frankfurt', '7', 'EUR', 12.50, 'rent') > 0");
    eventually(|| psql(up, "london", &sql) == "t");
}

fn wait_for_balance(up: &Up, balance: &str) {
    let sql = format!(
        "select balance = {balance} from ledger.balances where (account, asset) = ('7', 'EUR')"
    );
    eventually(|| psql(up, "frankfurt", &sql) == "t");
}

/// Every node's process, and the servers' backends.
fn processes(workspace: &Workspace) -> Vec<u64> {
    let nodes = workspace.host().pids().unwrap().into_values();
    nodes.flat_map(|pid| children(pid).into_iter().chain([pid])).map(u64::from).collect()
}

#[test]
fn a_payment_crosses_two_databases_through_restarts_and_no_server_is_left_behind() {
    let workspace = Workspace::new();
    let mut up = workspace.up(FLAGS);
    pay(&up, "first");
    wait_for_balance(&up, "10000000012.50");

    let stopped = workspace.run("nodes stop database/1");
    assert_eq!(stopped["nodes"][0]["role"], "database");
    pay(&up, "second");
    signal(up.ready["pids"]["ledger/0/0"].as_u64().unwrap(), Signal::KILL);
    workspace.run("nodes start database/1");
    wait_for_balance(&up, "10000000025.00");

    workspace.run("nodes stop relayer/0");
    pay(&up, "third");
    let before = processes(&workspace);
    up.process.kill().unwrap();
    eventually(|| !before.iter().copied().any(is_alive));

    workspace.assert_fails("up --kinds postgres", "--kinds postgres,postgres,reference");
    let mut again = workspace.up("");
    pay(&again, "third");
    wait_for_balance(&again, "10000000037.50");
    assert_eq!(psql(&again, "london", "select count(*) from tidewater.sends"), "3");

    let before = processes(&workspace);
    signal(again.process.id().into(), Signal::INT);
    assert!(again.process.wait().unwrap().success());
    assert!(!before.into_iter().any(is_alive));
}

#[test]
fn the_built_in_load_uses_every_lane_of_a_mixed_network() {
    let workspace = Workspace::new();
    let up = workspace.up(&format!("{FLAGS} --load 60"));
    let sources = "select count(distinct source) from tidewater.received where refusal is null";
    for ledger in ["london", "frankfurt"] {
        eventually(|| psql(&up, ledger, sources) == "2");
    }
}

#[test]
fn a_missing_server_or_an_unknown_kind_is_explained_before_anything_is_created() {
    let workspace = Workspace::new();
    let error = |line: &str| {
        let programs = [("TIDEWATER_POSTGRES_BIN", "/nowhere"), ("TIDEWATER_ANVIL", "/nowhere")];
        let output = workspace.command(line).envs(programs).output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    assert!(error("up --kinds postgres").contains("apt-get install postgresql"));
    assert!(error("up --kinds evm").contains("npm install --global @foundry-rs/anvil"));
    assert!(error("up --kinds solana").contains("is not a kind of ledger"));
    assert!(!workspace.path(".tidewater").exists());
}

#[test]
fn a_connectors_socket_is_private_and_health_says_why_its_agent_is_not_ready() {
    let workspace = Workspace::new();
    let up = workspace.up(&format!("{SMALL} --kinds connector,reference"));
    let socket = workspace.path(up.ready["ledgers"]["sockets"]["london"].as_str().unwrap());
    assert_eq!(socket.parent().unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o700);
    eventually(|| {
        let text = String::from_utf8(workspace.command("health").output().unwrap().stdout).unwrap();
        assert!(!text.contains("london has too few replicas"), "{text}");
        text.contains("agent of ledger london is not ready: the connector is unavailable")
            && text.contains("ledger-0.sock: No such file")
    });
}
