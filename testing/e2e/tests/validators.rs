//! Validators as real processes, with a ledger that floods them and with a bad write-ahead log.
#![allow(clippy::unwrap_used)]

mod driver;

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use driver::{SMALL, Workspace, eventually, play, signal};
use rustix::process::Signal;
use tidewater_protocol::Digest;

const VICTIM: &str = "validator/0";

/// With a quorum of its keys, ledger 0 signs up to a thousand headers a second, half of them with
/// 1,024 lanes. Validator 0 restarts meanwhile, and then no lane moves without it.
#[test]
fn oversized_and_endless_headers_stop_no_other_lane_and_no_restart() {
    play(
        "network = { ledgers = 3, validators = 4, relayers = 1 }
        traffic.accounts = 99
        phase = [{ seconds = 16, rate = 100 }]
        fault = [
            { at = 1, do = 'capture', who = ['ledger/0'], behaviour = ['bloat'] },
            { at = 8, seconds = 1, do = 'kill', who = ['validator/0'] },
            { at = 12, do = 'kill', who = ['validator/1'] },
        ]
        expect.evidence = 0",
    );
}

/// A validator that has signed an ordinary header refuses a longer one as a conflict. So here all lose
/// their logs first, and only the check of the lists' length protects them. Later they reopen their new logs.
#[test]
fn oversized_headers_stop_no_other_lane_though_the_validators_have_no_history_to_compare() {
    play(
        "network = { ledgers = 3, validators = 4, relayers = 1 }
        traffic.accounts = 99
        phase = [{ seconds = 20, rate = 100 }]
        fault = [
            { at = 1, do = 'capture', who = ['ledger/0'], behaviour = ['bloat'] },
            { at = 3, seconds = 1, do = 'kill', who = ['validator/0..3'], disk = 'empty' },
            { at = 14, seconds = 1, do = 'kill', who = ['validator/0..3'] },
        ]
        expect.evidence = 0",
    );
}

fn pay(workspace: &Workspace) {
    workspace.send("transfer --from 0/1 --to 1/1 --amount 0.01");
}

fn metrics(address: SocketAddr) -> String {
    get(address, "/metrics")
}

fn get(address: SocketAddr, path: &str) -> String {
    let (mut connection, mut reply) = (TcpStream::connect(address).unwrap(), String::new());
    connection.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    connection.read_to_string(&mut reply).unwrap();
    reply
}

#[test]
fn a_needed_validator_reports_a_zeroed_or_random_log_and_rejoins_but_stops_at_a_newer_one() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let (host, victim) = (workspace.host(), VICTIM.parse().unwrap());
    let path = host.data(victim).join("journal");
    workspace.run("nodes stop validator/1");
    pay(&workspace);

    let length = fs::read(&path).unwrap().len();
    let random = (0..length / 32).flat_map(|n| Digest::of(&n.to_be_bytes()).0).collect();
    let mut zeroed_after_one_kib = fs::read(&path).unwrap();
    zeroed_after_one_kib[1024..].fill(0);
    for (count, damaged) in (1..).zip([vec![0; length], random, zeroed_after_one_kib]) {
        workspace.run(&format!("nodes stop {VICTIM}"));
        fs::write(&path, damaged).unwrap();
        workspace.run(&format!("nodes start {VICTIM}"));
        pay(&workspace);
        let log = fs::read_to_string(host.log(victim)).unwrap();
        assert_eq!(log.matches("the write-ahead log is damaged").count(), count, "{log}");
        let metric = format!("tidewater_validator_damaged_logs {count}");
        assert!(metrics(host.metrics(victim).unwrap()).contains(&metric));
    }

    workspace.run(&format!("nodes stop {VICTIM}"));
    let (mut newer, header) = (fs::read(&path).unwrap(), b"tidewater validator log\n\0\0\0\x63");
    newer[..60].copy_from_slice(&[&header[..], &Digest::of(header).0].concat());
    fs::write(&path, &newer).unwrap();
    let ended = workspace.command("validator --config").arg(host.config(victim)).output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(!ended.status.success() && said.contains("version 99"), "{said}");
    assert!(fs::read(&path).unwrap() == newer);
}

/// Validator 0 is down. Validators 1 and 2 run in turn, each for 0.4 s in every 1.6 s, while traffic goes on.
#[test]
fn an_aggregate_is_made_though_needed_validators_hear_of_blocks_in_bursts() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    workspace.run(&format!("nodes stop {VICTIM}"));
    let pids = ["validator/1", "validator/2"].map(|name| up.ready["pids"][name].as_u64().unwrap());
    let is_over = AtomicBool::new(false);
    let attempts = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                for pid in pids {
                    signal(pid, Signal::CONT);
                    sleep(Duration::from_millis(400));
                    signal(pid, Signal::STOP);
                    sleep(Duration::from_millis(400));
                }
            }
            pids.into_iter().for_each(|pid| signal(pid, Signal::CONT));
        });
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                workspace.attempt("send transfer --from 0/2 --to 1/2 --amount 0.01");
            }
        });
        sleep(Duration::from_secs(3));
        let attempts = [(); 3].map(|()| {
            let (_, sent) = workspace.attempt("send transfer --from 0/1 --to 1/1 --amount 0.01");
            workspace
                .attempt(&format!("proof {} --aggregate", sent["message"].as_str().unwrap_or("?")))
        });
        is_over.store(true, Relaxed);
        attempts
    });
    assert!(attempts.iter().all(|(succeeded, _)| *succeeded), "{attempts:?}");
}

#[test]
fn a_validator_without_the_record_of_its_keys_votes_signs_only_checkpoints() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    workspace.run(&format!("nodes stop {VICTIM}"));
    let record = |number| {
        workspace.host().folder().join(format!("keys/validator-{number}.vote.key.rotation"))
    };
    let complaint = || {
        let mut command = workspace.command("validator --config");
        command.arg(workspace.host().config(VICTIM.parse().unwrap())).stderr(Stdio::piped());
        let (mut process, began) = (command.spawn().unwrap(), Instant::now());
        eventually(|| {
            process.try_wait().unwrap().is_some() || began.elapsed() > Duration::from_secs(20)
        });
        process.kill().unwrap();
        String::from_utf8(process.wait_with_output().unwrap().stderr).unwrap()
    };

    let host = workspace.host();
    fs::remove_file(record(0)).unwrap();
    fs::remove_file(record(0).with_added_extension("copy")).unwrap();
    workspace.run("nodes stop validator/1");
    workspace.run(&format!("nodes start {VICTIM}"));
    pay(&workspace);
    let said = metrics(host.metrics(VICTIM.parse().unwrap()).unwrap());
    assert!(said.contains("validator_rotation_record_lost 1") && !record(0).exists(), "{said}");

    workspace.run(&format!("nodes stop {VICTIM}"));
    fs::copy(record(1), record(0)).unwrap();
    let said = complaint();
    assert!(said.contains("cannot use") && said.contains("vote.key.rotation"), "{said}");
}

#[test]
fn the_validators_of_idle_ledgers_with_one_replica_each_become_ready() {
    let workspace = Workspace::new();
    let _up = workspace.up(&format!("{SMALL} --replicas 1"));
    let address = workspace.host().metrics(VICTIM.parse().unwrap()).unwrap();
    eventually(|| get(address, "/readyz").ends_with("\r\nready\n"));
}
