//! `tidewater up`: starting, stopping and resuming a local network, and one that is spread over
//! hosts.

mod driver;

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, TcpListener};

use driver::{LONG_TIMEOUT, OPENING_BALANCE, SMALL, Workspace, eur, eventually, is_alive, signal};
use rustix::process::Signal;
use tidewater_deploy::{Shape, Topology};
use tidewater_protocol::VerifyingKey;

const SHAPE: Shape = Shape { ledgers: 2, replicas: 4, validators: 4, relayers: 1, accounts: 2 };
const PAY: &str = "send transfer --from 0/0 --to 1/0 --amount 0.01";

#[test]
fn a_killed_network_leaves_no_process_and_resumes_with_the_message_that_was_stuck() {
    let workspace = Workspace::new();
    let mut up = workspace.up(SMALL);
    workspace.run(&format!("{PAY} --wait {LONG_TIMEOUT}"));
    workspace.run("nodes stop validator/0..1");
    assert_eq!(workspace.run(&format!("{PAY} {LONG_TIMEOUT}"))["message"], "0/1/1");
    workspace.wait_for("status 0/1/1", "/waiting/cause", "quorum");
    let status = workspace.run("status 0/1/1");
    let reached = status["timeline"].as_array().and_then(|steps| steps.last()).expect("a step");
    assert_eq!([&status["stage"], &reached["stage"]], ["unknown", "final"]);
    workspace.assert_fails("up", "running already");

    signal(up.pids()[0], Signal::STOP);
    up.process.kill().unwrap();
    eventually(|| !up.pids().into_iter().any(is_alive));

    workspace.assert_fails("up --validators 5", "--fresh");
    let mut again = workspace.up(SMALL);
    assert_eq!(again.ready["network"], up.ready["network"]);
    workspace.wait_for("balance 1/0", "/balances/EUR", eur(OPENING_BALANCE + 2));

    signal(again.process.id().into(), Signal::INT);
    assert!(again.process.wait().unwrap().success());
    assert!(!again.pids().into_iter().any(is_alive));
}

#[test]
fn racing_relayers_and_restarts_leave_no_warning_in_any_log() {
    let workspace = Workspace::new();
    let up = workspace.up("--ledgers 2 --validators 4 --relayers 4 --accounts 200 --load 50");
    workspace.wait_for("status 1/0/20", "/acknowledged", true);
    for nodes in ["relayer/0..1", "validator/0..1", "ledger/1/0"] {
        workspace.run(&format!("nodes stop {nodes}"));
        workspace.run(&format!("nodes start {nodes}"));
        workspace.run(&format!("{PAY} --wait {LONG_TIMEOUT}"));
    }
    for file in fs::read_dir(up.ready["logs"].as_str().unwrap()).unwrap() {
        let log = fs::read_to_string(file.unwrap().path()).unwrap();
        assert!(!log.contains("WARN tidewater") && !log.contains("ERROR"), "{log}");
    }
}

#[test]
fn under_load_a_node_that_dies_is_started_again_and_a_port_in_use_is_named() {
    let workspace = Workspace::new();
    let up = workspace.up(&format!("{SMALL} --load 50"));
    workspace.wait_for("status 1/0/20", "/acknowledged", true);

    let victim = up.ready["pids"]["ledger/0/0"].as_u64().unwrap();
    signal(victim, Signal::KILL);
    let first_node = || workspace.run("nodes")["nodes"][0].take();
    eventually(|| first_node()["pid"].as_u64().is_some_and(|pid| pid != victim));

    let (address, network) = (first_node()["listen"].take(), up.ready["network"].clone());
    drop(up);
    let _squatter = TcpListener::bind(address.as_str().unwrap()).unwrap();
    workspace
        .assert_fails("up", &format!("ledger/0/0 cannot listen on {}", address.as_str().unwrap()));
    assert_ne!(workspace.up(&format!("{SMALL} --fresh")).ready["network"], network);
}

#[test]
fn two_hosts_make_one_network_though_one_operator_keeps_its_keys_to_itself() {
    let ports = driver::free_run_of_ports(SHAPE);
    let workspace = Workspace::new();
    workspace.run("keys host theirs ledger/1/0..3 validator/2..3");
    let [owner, reader, governors @ ..] = ["owner", "reader", "a", "b"]
        .map(|name| workspace.run(&format!("keys new {name}.key"))["public_key"].take());
    let owner: VerifyingKey = owner.as_str().unwrap().parse().unwrap();
    fs::write(workspace.path("accounts.keys"), owner.0).unwrap();
    let topology = format!(
        "accounts = 20
         single_copy = true
         [[host]]
         name = 'ours'
         address = '127.0.0.1'
         first_port = {}
         nodes = ['ledger/0/0..3', 'validator/0..1', 'relayer/0']
         [[host]]
         name = 'theirs'
         address = '127.0.0.1'
         first_port = {}
         nodes = ['ledger/1/0..3', 'validator/2..3']
         public_keys = 'theirs/public-keys.toml'
         [ledger.0]
         readers = [{reader}]
         [ledger.1]
         readers = [{reader}]
         governors = [{}, {}]
         account_keys = 'accounts.keys'",
        ports,
        ports + 14,
        governors[0],
        governors[1],
    );
    fs::write(workspace.path("topology.toml"), topology).unwrap();
    workspace.run("init topology.toml --dir net");
    assert!(!workspace.path("net/hosts/theirs/keys").exists());
    assert!(!workspace.path("net/faucet/governor-1-0.key").exists());
    for file in fs::read_dir(workspace.path("net/hosts/theirs")).unwrap().flatten() {
        fs::rename(file.path(), workspace.path("theirs").join(file.file_name())).unwrap();
    }

    workspace.assert_fails("up --dir net", "--host");
    let _hosts =
        [workspace.up("--host ours --dir net"), workspace.up("--host theirs --dir theirs")];
    // The faucet's key does not even read their ledger.
    let as_faucet = || workspace.attempt("balance 1/0 --dir net").1.to_string();
    eventually(|| as_faucet().contains("[access.frankfurt]"));
    fs::rename(workspace.path("reader.key"), workspace.path("net/client.key")).unwrap();
    for ledger in [0, 1] {
        workspace.wait_for(
            &format!("balance {ledger}/0 --dir net"),
            "/balances/EUR",
            eur(OPENING_BALANCE),
        );
    }
    assert_eq!(
        workspace.run(&format!("{PAY} --wait --dir net {LONG_TIMEOUT}"))["stage"],
        "applied"
    );

    let pay_back =
        format!("send transfer --from 1/0 --to 0/0 --amount 0.01 --wait --dir net {LONG_TIMEOUT}");
    assert!(!workspace.attempt(&pay_back).0, "the faucet owns nothing on their ledger");
    assert_eq!(workspace.run(&format!("{pay_back} --key owner.key"))["stage"], "applied");
}

#[test]
fn a_node_refuses_the_data_of_another_network() {
    let (first, second) = (Workspace::new(), Workspace::new());
    let ups = [first.up(SMALL), second.up(SMALL)];
    first.run(&format!("{PAY} --wait {LONG_TIMEOUT}"));
    drop(ups);

    let host = ".tidewater/hosts/local";
    fs::remove_dir_all(second.path(host).join("data")).unwrap();
    fs::rename(first.path(host).join("data"), second.path(host).join("data")).unwrap();
    second.assert_fails(
        &format!("replica --config {host}/ledger-0-0.toml"),
        "holds ledger 0 of network",
    );
    // A validator that accepts its log uses up the first of these, and notes a gap for the second.
    let (keys, data) = (second.path(host).join("keys"), second.path(host).join("data/validator-0"));
    fs::write(keys.join("validator-0.vote.key.first-start"), "").unwrap();
    fs::write(data.join("journal.damaged-0"), "").unwrap();
    let files = || {
        let entries = [&keys, &data].into_iter().flat_map(|it| fs::read_dir(it).unwrap());
        BTreeMap::from_iter(
            entries.map(|it| it.unwrap().path()).map(|it| (it.clone(), fs::read(it).ok())),
        )
    };
    let before = files();
    second.assert_fails(&format!("validator --config {host}/validator-0.toml"), "another network");
    assert!(files() == before, "the validator has changed its files");
    second.assert_fails("up", "died");
}

#[test]
fn a_node_refuses_the_description_of_another_network_even_before_it_has_any_data() {
    let workspace = Workspace::new();

    for folder in ["ours", "theirs"] {
        let topology = Topology::local(SHAPE, Ipv4Addr::LOCALHOST.into()).unwrap();
        tidewater_deploy::init(&topology, &workspace.path(folder)).unwrap();
    }
    let host = "ours/hosts/local";
    fs::copy(workspace.path("theirs/network.toml"), workspace.path(host).join("network.toml"))
        .unwrap();
    for command in [
        format!("replica --config {host}/ledger-0-0.toml"),
        format!("validator --config {host}/validator-0.toml"),
        format!("relayer --config {host}/relayer-0.toml"),
        format!("up --host local --dir {host}"),
    ] {
        workspace.assert_fails(&command, "describes another network");
    }
}
