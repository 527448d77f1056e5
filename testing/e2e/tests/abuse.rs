//! Hostile users against a small network of real processes.

mod driver;

use std::time::{Duration, Instant};

use driver::{SMALL, Workspace};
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
