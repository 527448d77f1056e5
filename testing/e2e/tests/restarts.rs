//! A whole ledger starts again with old data or wrong clocks, as real processes.
#![allow(clippy::unwrap_used)]

mod rig;

use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::SystemTime;

use rig::{Desk, OPENING, SMALL, eventually};
use serde_json::Value;
use tidewater_net::{NodeName, stored};
use tidewater_protocol::SignedHeader;

const REPLICAS: [&str; 4] = ["ledger/0/0", "ledger/0/1", "ledger/0/2", "ledger/0/3"];

fn name(node: &str) -> NodeName {
    node.parse().unwrap()
}

fn pay(desk: &Desk, amount: u64) -> Value {
    desk.send(&format!("transfer --from 0/1 --to 1/1 --amount {amount} --expires-in 170"))
}

/// What `health` prints for people.
fn health(desk: &Desk) -> String {
    String::from_utf8(desk.command("health").output().unwrap().stdout).unwrap()
}

/// Copies a replica's data between its place and the folder with this extension.
fn copy(desk: &Desk, replica: &str, from: &str, to: &str) {
    let [from, to] = [from, to].map(|it| desk.host().data(name(replica)).with_extension(it));
    _ = fs::remove_dir_all(&to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Pays 1, takes a backup, pays 10, and restores the backup on every replica. The validators
/// restart too, so that only their disks remember.
fn restore_an_old_backup(desk: &Desk) {
    pay(desk, 1);
    desk.run("nodes stop ledger/0/0..3");
    REPLICAS.iter().for_each(|it| copy(desk, it, "", "old"));
    desk.run("nodes start ledger/0/0..3");
    pay(desk, 10);
    eventually(|| {
        let file = desk.host().data(name("validator/0")).join("latest");
        let saved: Vec<SignedHeader> = stored::read(&file, 1).unwrap().unwrap_or_default();
        saved.first().is_some_and(|proof| proof.header.outbound[1].size == 2)
    });
    desk.run("nodes stop ledger/0/0..3 validator/0..3");
    copy(desk, REPLICAS[3], "", "new");
    REPLICAS.iter().for_each(|it| copy(desk, it, "old", ""));
    desk.run("nodes start ledger/0/0..3 validator/0..3");
    for replica in REPLICAS {
        eventually(|| desk.metric(replica, "ledger_blocks_lost") == Some(1));
    }
}

#[test]
fn a_restored_ledger_refuses_to_sign_says_why_and_goes_on_with_one_replicas_newer_data() {
    let desk = &Desk::new();
    let _up = desk.up(SMALL);
    restore_an_old_backup(desk);
    eventually(|| health(desk).contains("Ledger 0 was restored from an old backup"));
    assert!(!desk.attempt("health").0);
    let log = fs::read_to_string(desk.host().log(name(REPLICAS[0]))).unwrap();
    assert!(log.contains("restore from a backup"), "{log}");
    assert!(!desk.attempt("send transfer --from 0/1 --to 1/1 --amount 100 --wait --timeout 3").0);

    desk.run("nodes stop ledger/0/3");
    copy(desk, REPLICAS[3], "new", "");
    desk.run("nodes start ledger/0/3");
    pay(desk, 1000);
    desk.awaits("balance 0/1", "/balances/0", OPENING - 1011);
    desk.awaits("balance 1/1", "/balances/0", OPENING + 1011);
    assert_eq!(desk.run("evidence list")["evidence"], Value::Array(Vec::new()));
}

#[test]
fn a_restored_ledger_goes_on_at_once_in_a_new_era_when_its_governors_order_it() {
    let desk = &Desk::new();
    let _up = desk.up(SMALL);
    restore_an_old_backup(desk);
    desk.run("recovery propose plan.toml");
    for (step, ledger) in [("order", 0), ("adopt", 1)] {
        let in_effect =
            [0, 1].map(|governor| desk.govern(step, ledger, governor)["in_effect"] == true);
        assert_eq!(in_effect, [false, true], "{step}");
    }
    pay(desk, 1000);
    // The payment of 10 was credited, and its debit is lost with the blocks.
    desk.awaits("balance 0/1", "/balances/0", OPENING - 1001);
    desk.awaits("balance 1/1", "/balances/0", OPENING + 1011);

    // The validators' headers of the old era do not hold up the next start.
    desk.run("nodes stop ledger/0/0..3");
    desk.run("nodes start ledger/0/0..3");
    pay(desk, 1);
    assert_eq!(desk.run("evidence list")["evidence"], Value::Array(Vec::new()));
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
    let desk = &Desk::new();
    let (source, library) = (desk.path("fast.c"), desk.path("fast.so"));
    fs::write(&source, FAST_CLOCK).unwrap();
    let compiled =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    assert!(compiled.unwrap().success());
    let _up = desk.up(SMALL);
    pay(desk, 1);

    desk.run("nodes stop ledger/1/0..3");
    let fast = [0, 1, 2, 3].map(|index| {
        let mut replica = desk.command("replica --config");
        replica.arg(desk.host().config(name(&format!("ledger/1/{index}"))));
        Killed(replica.env("LD_PRELOAD", &library).stderr(Stdio::null()).spawn().unwrap())
    });
    let began = SystemTime::now();
    pay(desk, 10);
    eventually(|| health(desk).contains("ledger/1/0 (3600 s fast)"));
    eventually(|| desk.metric("ledger/1/3", "clock_error_ms") > Some(3_590_000));
    // Pruning runs once a second.
    eventually(|| began.elapsed().unwrap().as_secs() >= 3);
    drop(fast);

    desk.run("nodes start ledger/1/0..3");
    pay(desk, 100);
    desk.awaits("balance 1/1", "/balances/0", OPENING + 111);
    assert!(desk.host().data(name("ledger/1/0")).join("store/history-1-1").exists());
    assert!(!health(desk).contains("clock"));
}
