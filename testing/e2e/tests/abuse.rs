//! Hostile users against a small network of real processes.

mod driver;

use std::fs;
use std::time::{Duration, Instant};

use driver::{SMALL, Up, Workspace};
use serde_json::Value;
use tidewater_harness::audit::{Archive, replica_names, survey};
use tidewater_ledger_client::Client;
use tidewater_ledger_state::{AccountId, Action, Payload, SendRequest, Transaction};
use tidewater_protocol::LedgerId;

#[test]
fn honest_payments_are_all_delivered_while_users_attack_in_every_way() {
    let report = driver::play(
        "network = { ledgers = 2, validators = 4, relayers = 1 }
        traffic.accounts = 100
        phase = [{ seconds = 12, rate = 100 }]
        [[fault]]
        at = 1
        do = 'abuse'
        who = ['ledger/0']
        behaviour = ['junk', 'queries', 'connections']
        rate = 300
        [[fault]]
        at = 1
        do = 'abuse'
        who = ['ledger/0']
        behaviour = ['rejects', 'bulk', 'compute', 'amplify', 'deploy', 'state', 'forward', 'bounce', 'keys']
        rate = 5
        accounts = 20",
    );
    assert_eq!(report["faults"]["hostile_users"].as_object().map(|it| it.len()), Some(12));
}

/// The strangers open 600 sockets a second, and keep them.
#[test]
fn the_connections_that_strangers_hold_take_none_of_the_loads_files() {
    let workspace = Workspace::new();
    let scenario = "network = { ledgers = 2, replicas = 1, validators = 4, relayers = 1, gateways = 1 }
        traffic.accounts = 100
        phase = [{ seconds = 4, rate = 100 }]
        fault = [{ at = 0, do = 'abuse', who = ['ledger/0'], behaviour = ['connections'], rate = 300 }]";
    fs::write(workspace.path("scenario.toml"), scenario).unwrap();
    let mut bench = workspace.harness_command("bench scenario.toml --under . --json");
    bench.env("TIDEWATER_BIN", env!("CARGO_BIN_EXE_e2e_tidewater"));
    bench.stdout(fs::File::create(workspace.path("report.json")).unwrap());
    let (mut bench, mut most_files) = (Up::of(bench.spawn().unwrap()), 0);
    while bench.process.try_wait().unwrap().is_none() {
        let files = fs::read_dir(format!("/proc/{}/fd", bench.process.id()));
        most_files = most_files.max(files.map_or(0, Iterator::count));
        std::thread::sleep(Duration::from_millis(100));
    }
    let report: Value =
        serde_json::from_slice(&fs::read(workspace.path("report.json")).unwrap()).unwrap();
    assert!(report["passed"] == true, "{report:#}");
    assert!((1..400).contains(&most_files), "the load had {most_files} files open");
}

/// The notices outlast the half minute for which the audit first waits for rest.
#[test]
fn the_audit_waits_for_a_hostile_users_last_messages() {
    let workspace = Workspace::new();
    let _up = workspace.up(SMALL);
    let (dir, runtime) = (workspace.network_dir(), tokio::runtime::Runtime::new().unwrap());
    let archive = Archive::new(&dir, dir.dialer().clone(), Default::default(), 7..8);
    let (names, began) = (replica_names(dir.network()), Instant::now());
    let (client, key) = (
        runtime.block_on(async { Client::new(dir.network(), dir.dialer()) }),
        dir.faucet().unwrap().key(LedgerId(0), 7),
    );
    let reading = runtime.spawn(async move { survey(archive, &names, false).await });
    for nonce in (0..).take_while(|_| began.elapsed() < Duration::from_secs(45)) {
        let payload = Payload::Notice { text: "late".into() };
        let (destination, to) = (LedgerId(1), AccountId(1).into());
        let action = Action::Send(vec![SendRequest { destination, to, expires_ms: None, payload }]);
        let signed =
            Transaction::sign(dir.network().id(), LedgerId(0), AccountId(7), nonce, action, &key);
        runtime.block_on(client.send(signed.unwrap())).unwrap();
    }
    let contents = runtime.block_on(reading).unwrap().unwrap();
    assert_eq!(contents.unread, [""; 0]);
    for ledger in contents.ledgers {
        let is_read = ledger.witnesses.iter().any(|it| it.balances.is_some());
        assert!(is_read, "ledger {} did not hold still for its balances", ledger.id);
    }
}
