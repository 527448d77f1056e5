//! A whole ledger starts again with old data or wrong clocks, as real processes.
#![allow(clippy::unwrap_used)]

mod driver;

use std::fs;
use std::net::Ipv4Addr;
use std::process::{Child, Command, Stdio};
use std::time::SystemTime;

use driver::{OPENING_BALANCE, SMALL, Workspace, eur, eventually, play};
use serde_json::Value;
use tidewater_deploy::{Shape, Topology};
use tidewater_net::{NodeName, checksummed_file};
use tidewater_protocol::SignedHeader;

const REPLICAS: [&str; 4] = ["ledger/0/0", "ledger/0/1", "ledger/0/2", "ledger/0/3"];

fn name(node: &str) -> NodeName {
    node.parse().unwrap()
}

fn pay(workspace: &Workspace, amount: u64) -> Value {
    workspace
        .send(&format!("transfer --from 0/1 --to 1/1 --amount {} --expires-in 170", eur(amount)))
}

/// What `health` prints for people.
fn health(workspace: &Workspace) -> String {
    String::from_utf8(workspace.command("health").output().unwrap().stdout).unwrap()
}

/// Copies a replica's data between its place and the folder with this extension.
fn copy(workspace: &Workspace, replica: &str, from: &str, to: &str) {
    let [from, to] = [from, to].map(|it| workspace.host().data(name(replica)).with_extension(it));
    _ = fs::remove_dir_all(&to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Pays 1, takes a backup, pays 10, and restores the backup on every replica. The validators
/// restart too, so that only their disks remember.
fn restore_an_old_backup(workspace: &Workspace) {
    pay(workspace, 1);
    workspace.run("nodes stop ledger/0/0..3");
    REPLICAS.iter().for_each(|it| copy(workspace, it, "", "old"));
    workspace.run("nodes start ledger/0/0..3");
    pay(workspace, 10);
    eventually(|| {
        let file = workspace.host().data(name("validator/0")).join("latest");
        let saved: Vec<SignedHeader> =
            checksummed_file::read(&file, 2).unwrap().unwrap_or_default();
        saved.first().is_some_and(|proof| proof.header.outbound[1].size == 2)
    });
    workspace.run("nodes stop ledger/0/0..3 validator/0..3");
    copy(workspace, REPLICAS[3], "", "new");
    REPLICAS.iter().for_each(|it| copy(workspace, it, "old", ""));
    workspace.run("nodes start ledger/0/0..3 validator/0..3");
    await_refusals(workspace);
}

/// `health` speaks at the first replica's word, but `vouch` needs those of f + 1.
fn await_refusals(workspace: &Workspace) {
    eventually(|| REPLICAS.iter().all(|it| workspace.metric(it, "ledger_blocks_lost") == Some(1)));
}

#[test]
fn a_restored_ledger_refuses_to_sign_says_why_and_goes_on_with_one_replicas_newer_data() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    restore_an_old_backup(workspace);
    eventually(|| health(workspace).contains("Ledger london was restored from an old backup"));
    assert!(!workspace.attempt("health").0);
    let log = fs::read_to_string(workspace.host().log(name(REPLICAS[0]))).unwrap();
    assert!(log.contains("restore from a backup"), "{log}");
    assert!(
        !workspace.attempt("send transfer --from 0/1 --to 1/1 --amount 1.00 --wait --timeout 3").0
    );
    workspace.assert_fails("vouch --ledger 0", "no word overrides that");

    workspace.run("nodes stop ledger/0/3");
    copy(workspace, REPLICAS[3], "new", "");
    workspace.run("nodes start ledger/0/3");
    // Nobody knows of a later block now, but a copy cannot show that there was none.
    eventually(|| {
        let health = health(workspace);
        health.contains("too few replicas have their own data")
            && !health.contains("it made height")
    });
    await_refusals(workspace);
    workspace.vouch(0);
    pay(workspace, 1000);
    workspace.wait_for("balance 0/1", "/balances/EUR", eur(OPENING_BALANCE - 1011));
    workspace.wait_for("balance 1/1", "/balances/EUR", eur(OPENING_BALANCE + 1011));
    assert_eq!(workspace.run("evidence list")["evidence"], Value::Array(Vec::new()));
}

#[test]
fn the_validators_headers_of_an_old_era_do_not_hold_up_a_recovered_ledgers_start() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{SMALL} --recovery-delay 0"));
    pay(workspace, 10);
    workspace.run("recovery propose plan.toml");
    for (step, ledger) in [("order", 0), ("adopt", 1)] {
        eventually(|| [0, 1].map(|it| workspace.govern(step, ledger, it))[1]["in_effect"] == true);
    }
    pay(workspace, 1000);

    workspace.run("nodes stop ledger/0/0..3");
    workspace.run("nodes start ledger/0/0..3");
    pay(workspace, 1);
    workspace.wait_for("balance 0/1", "/balances/EUR", eur(OPENING_BALANCE - 1011));
    workspace.wait_for("balance 1/1", "/balances/EUR", eur(OPENING_BALANCE + 1011));
    assert_eq!(workspace.run("evidence list")["evidence"], Value::Array(Vec::new()));
}

/// Preloaded, it makes a process's wall clock an hour fast.
const FAST_CLOCK: &str = "
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    int clock_gettime(clockid_t clock, struct timespec *time) {
        int result = syscall(SYS_clock_gettime, clock, time);
        if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
        return result;
    }";

struct Killed(Child);

impl Drop for Killed {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_ledger_that_boots_an_hour_fast_keeps_the_right_time_and_its_receipts() {
    let workspace = &Workspace::new();
    let (source, library) = (workspace.path("fast.c"), workspace.path("fast.so"));
    fs::write(&source, FAST_CLOCK).unwrap();
    let compiled =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    assert!(compiled.unwrap().success());
    let _up = workspace.up(SMALL);
    pay(workspace, 1);

    workspace.run("nodes stop ledger/1/0..3");
    let fast = [0, 1, 2, 3].map(|index| {
        let mut replica = workspace.command("replica --config");
        replica.arg(workspace.host().config(name(&format!("ledger/1/{index}"))));
        Killed(replica.env("LD_PRELOAD", &library).stderr(Stdio::null()).spawn().unwrap())
    });
    let began = SystemTime::now();
    pay(workspace, 10);
    eventually(|| health(workspace).contains("ledger/1/0 (3600 s fast)"));
    eventually(|| workspace.metric("ledger/1/3", "clock_error_ms") > Some(3_590_000));
    // Pruning runs once a second.
    eventually(|| began.elapsed().unwrap().as_secs() >= 3);
    drop(fast);

    workspace.run("nodes start ledger/1/0..3");
    pay(workspace, 100);
    workspace.wait_for("balance 1/1", "/balances/EUR", eur(OPENING_BALANCE + 111));
    assert!(workspace.host().data(name("ledger/1/0")).join("store/history-1-1").exists());
    assert!(!health(workspace).contains("clock"));
}

#[test]
fn a_replica_that_was_down_for_longer_than_the_retention_serves_its_blocks_without_a_gap() {
    play(
        "network = { ledgers = 2, validators = 4, relayers = 1, retention_s = 2 }
         traffic.accounts = 200
         phase = [{ name = 'steady', seconds = 10, rate = 500 }]
         [[fault]]
         at = 2
         seconds = 6
         do = 'kill'
         who = ['ledger/0/0', 'ledger/1/1']",
    );
}

/// Replica 3 is gone for good, and replica 1 loses its disk.
#[test]
fn a_replica_that_lost_its_disk_waits_until_its_operator_types_what_health_says() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    pay(workspace, 1);
    eventually(|| workspace.attempt("health").1["ledgers"][0]["margin"] == 1);
    let host = workspace.host();
    let in_host_folder =
        |line: &str| workspace.command(line).current_dir(host.folder()).output().unwrap().status;
    // A word to a replica that does not wait is refused, and is not kept for later.
    assert!(!in_host_folder("replica --config ledger-0-1.toml --vote-without-log").success());

    workspace.run("nodes stop ledger/0/1 ledger/0/3");
    fs::remove_dir_all(host.data(name("ledger/0/1"))).unwrap();
    workspace.attempt("nodes start ledger/0/1");
    let mut advice = None;
    eventually(|| {
        let is_advice = |line: &&str| line.starts_with("ledger/0/1 has lost its log of votes");
        advice = health(workspace).lines().find(is_advice).map(str::to_owned);
        advice.is_some()
    });
    eventually(|| workspace.attempt("health").1["ledgers"][0]["live"] == false);

    let advice = advice.unwrap();
    let command = advice.split('`').nth(1).unwrap().strip_prefix("tidewater ").unwrap();
    assert!(in_host_folder(command).success(), "{command}");
    pay(workspace, 10);
    workspace.wait_for("balance 0/1", "/balances/EUR", eur(OPENING_BALANCE - 11));
    eventually(|| !health(workspace).contains("lost its log"));
}

/// Three replicas start for the first time. Only their markers tell them from three lost disks.
#[test]
fn a_new_ledger_starts_without_its_fourth_replica() {
    let workspace = &Workspace::new();
    let shape = Shape { ledgers: 2, replicas: 4, validators: 4, relayers: 1, accounts: 2 };
    let topology = Topology::local(shape, Ipv4Addr::LOCALHOST.into()).unwrap();
    tidewater_deploy::init(&topology, &workspace.path(".tidewater")).unwrap();
    let host = workspace.host();
    let validators = ["validator/0", "validator/1", "validator/2"].map(|it| ("validator", it));
    let nodes = REPLICAS[..3].iter().map(|it| ("replica", *it)).chain(validators);
    let _nodes = Vec::from_iter(nodes.map(|(role, node)| {
        let mut command = workspace.command(&format!("{role} --config"));
        Killed(command.arg(host.config(name(node))).stderr(Stdio::null()).spawn().unwrap())
    }));
    eventually(|| workspace.metric(REPLICAS[0], "ledger_height") > Some(0));
    let marker =
        |index| host.folder().join(format!("keys/ledger-0-{index}.identity.key.first-start"));
    assert_eq!([0, 1, 2, 3].map(|index| marker(index).exists()), [false, false, false, true]);
}
