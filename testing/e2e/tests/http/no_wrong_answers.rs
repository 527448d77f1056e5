//! Nobody is given a wrong answer: by a source that lost history, by a replica that is cut off, or
//! after the retention.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;

use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tidewater_deploy::{Shape, Topology};
use tidewater_ledger_rpc::pb::{self, ledger_client::LedgerClient};
use tidewater_ledger_state::{
    AccountId, Action, AssetId, MAX_SEND_REQUESTS, Payload, SendRequest, Transaction,
};
use tidewater_net::Dialer;
use tidewater_protocol::LedgerId;
use tokio::runtime::Runtime;

use crate::client::Gateway;
use crate::driver::{LONG_TIMEOUT, OPENING_BALANCE, SMALL, Workspace, eur, eventually};
use crate::partition::Partition;

fn reconfigure(workspace: &Workspace, node: &str, change: impl FnOnce(String) -> String) {
    let file = workspace.host().config(node.parse().unwrap());
    fs::write(&file, change(fs::read_to_string(&file).unwrap())).unwrap();
}

fn route_replica_0_through(workspace: &Workspace, ledger: u16, partition: &Partition) {
    for replica in 0..4 {
        let only = if replica == 0 { "[]".into() } else { format!(r#"["ledger/{ledger}/0"]"#) };
        let proxy = format!("\n[proxy]\naddress = \"{}\"\nonly = {only}\n", partition.address);
        reconfigure(workspace, &format!("ledger/{ledger}/{replica}"), |config| config + &proxy);
    }
    workspace.run(&format!("nodes stop ledger/{ledger}/0..3"));
    workspace.run(&format!("nodes start ledger/{ledger}/0..3"));
}

#[test]
fn a_source_that_is_restored_from_a_backup_shows_no_sender_another_messages_receipt() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let pay = |amount: u64| format!("transfer --from 0/1 --to 1/2 --amount {}", eur(amount));
    let while_stopped = |script: &str| {
        workspace.run("nodes stop ledger/0/0..3");
        for replica in 0..4 {
            let data = workspace.host().data(format!("ledger/0/{replica}").parse().unwrap());
            assert!(Command::new("sh").args(["-c", script]).arg(data).status().unwrap().success());
        }
        workspace.attempt("nodes start ledger/0/0..3");
    };
    workspace.send(&pay(1));
    while_stopped(r#"cp -a "$0" "$0.backup""#);
    assert_eq!(workspace.send(&pay(10))["message"], "0/1/1");
    while_stopped(r#"rm -r "$0" && mv "$0.backup" "$0""#);

    // Either the ledger refuses to sign, or the payment gets a number that has been applied.
    let (succeeded, result) = workspace.attempt(&format!("send {} --wait --timeout 15", pay(100)));
    assert!(!succeeded, "{result}");
    if result["error"].as_str().unwrap().contains("displaced") {
        assert_eq!(workspace.run("status 0/1/1")["stage"], "displaced");
        Gateway::of(&up).get("/v1/messages/0/1/1/receipt").refused(409, "displaced");
        assert_eq!(workspace.run("proof 0/1/1")["outcome"], "sent, outcome not shown");
    }
    assert_eq!(workspace.run("balance 1/2")["balances"]["EUR"], eur(OPENING_BALANCE + 11));
}

/// Holds a message on lane 1/0, so that ledger 0 learns no further outcome from ledger 1.
fn hold_the_reverse_lane(workspace: &Workspace) {
    let key = |governor| format!("--key .tidewater/faucet/governor-0-{governor}.key");
    workspace.run(&format!("limits pause 1/0 {} {}", key(0), key(1)));
    workspace.run(&format!("send notice --from 1/1 --to 0/1 --text held {LONG_TIMEOUT}"));
}

#[test]
fn a_replica_that_is_cut_off_is_not_ready_and_denies_no_receipt() {
    let (workspace, partition) = (Workspace::new(), Partition::start());
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    route_replica_0_through(&workspace, 1, &partition);
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01");
    hold_the_reverse_lane(&workspace);
    workspace.wait_for("health", "/ledgers/1/margin", 1);
    let nodes = workspace.run("nodes");
    let victim = nodes["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "ledger/1/0");
    let victim = Gateway::at(victim.unwrap()["metrics"].as_str().unwrap());

    partition.cut();
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.02");
    for _ in 0..12 {
        gateway.get("/v1/messages/0/1/1/receipt").ok();
        assert_eq!(gateway.get("/v1/messages/0/1/1").ok()["stage"], "applied");
    }
    eventually(|| victim.get("/readyz").status == 503);
    workspace.wait_for("health", "/ledgers/1/not_ready", json!([0]));
    let said = || String::from_utf8(workspace.command("health").output().unwrap().stdout).unwrap();
    eventually(|| said().contains("Ledger frankfurt has no spare replica. Not ready: ledger/1/0."));

    // With only the stale replica left, there is no answer at all.
    workspace.run("nodes stop ledger/1/1..3");
    gateway.get("/v1/messages/0/1/1/receipt").refused(503, "unavailable");
    assert_eq!(gateway.get("/v1/messages/0/1/1").ok()["waiting"]["cause"], "destination");

    partition.heal();
    workspace.run("nodes start ledger/1/1..3");
    eventually(|| victim.get("/readyz").status == 200);
}

#[test]
fn a_settled_payment_is_unknown_and_does_not_wait_while_a_ledger_does_not_answer() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    let status = |message: &str| gateway.get(&format!("/v1/messages/{message}")).ok();
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01");
    workspace.run(&format!("send transfer --from 0/1 --to 1/999 --amount 0.01 {LONG_TIMEOUT}"));
    workspace.wait_for("status 0/1/1", "/stage", "refunded");
    hold_the_reverse_lane(&workspace);
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.01");

    workspace.run("nodes stop ledger/1/0..3");
    assert_eq!(status("0/1/2")["stage"], "unknown");
    let said =
        String::from_utf8(workspace.command("status 0/1/2").output().unwrap().stdout).unwrap();
    assert!(said.contains("This command cannot tell") && !said.contains("It waits"), "{said}");
    workspace.wait_for("status 0/1/0", "/stage", "applied");
    workspace.run("nodes start ledger/1/0..3");
    workspace.wait_for("status 0/1/1", "/stage", "refunded");

    workspace.run("nodes stop ledger/0/0..3");
    let applied = status("0/1/0");
    assert_eq!((&applied["stage"], &applied["acknowledged"]), (&json!("applied"), &Value::Null));
    assert_eq!(status("0/1/1")["stage"], "unknown");
    let never_sent = status("0/1/77");
    assert_eq!((&never_sent["stage"], &never_sent["timeline"]), (&json!("unknown"), &json!([])));
}

#[test]
fn a_final_transaction_is_never_told_as_waiting_by_a_replica_that_missed_its_block() {
    let (workspace, partition) = (Workspace::new(), Partition::start());
    let up = workspace.up(SMALL);
    let (gateway, dir) = (Gateway::of(&up), workspace.network_dir());
    route_replica_0_through(&workspace, 0, &partition);
    workspace.wait_for("health", "/ledgers/0/margin", 1);
    partition.cut();

    let payload = Payload::Notice { text: Default::default() };
    let order = SendRequest {
        destination: LedgerId(1),
        to: AccountId(2).into(),
        expires_ms: None,
        payload,
    };
    let (ledger, key) = (LedgerId(0), dir.faucet().unwrap().key(LedgerId(0), 1));
    let action = Action::Send(vec![order]);
    let sent =
        Transaction::sign(dir.network().id(), ledger, AccountId(1), 0, action, &key).unwrap();
    Runtime::new().unwrap().block_on(async {
        let stale = Dialer::anonymous().channel(&dir.network().replica_contacts(ledger)[0]);
        let mut batch = pb::Transactions::default();
        batch.transactions.push(sent.bytes().clone());
        let answers =
            LedgerClient::new(stale).submit_transactions(stream::iter([batch])).await.unwrap();
        answers.into_inner().count().await;
    });
    let signed = json!({ "transaction": hex::encode(sent.bytes()) });
    eventually(|| gateway.post("/v1/transactions", &signed).status == 200);
    let id = gateway.post("/v1/transactions", &signed).ok()["id"].as_str().unwrap().to_owned();

    workspace.run("nodes stop ledger/0/1..3");
    gateway.get(&format!("/v1/transactions/{id}/status")).refused(503, "unavailable");
    let again = gateway.post("/v1/transactions", &signed).json();
    assert!(again["detail"].as_str().unwrap().starts_with("cannot tell"), "{again}");
}

#[test]
fn after_the_retention_a_payment_is_too_old_to_know_and_neither_failed_nor_pending() {
    let workspace = Workspace::new();
    let shape = Shape { ledgers: 2, replicas: 4, validators: 4, relayers: 1, accounts: 200 };
    let mut topology = Topology::local(shape, Ipv4Addr::LOCALHOST.into()).unwrap();
    topology.parameters.snapshot_ms = 500;
    topology.retention_s = Some(1);
    topology.keep_bytes = Some(0);
    tidewater_deploy::init(&topology, &workspace.path(".tidewater")).unwrap();
    let dir = workspace.network_dir();
    let up = workspace.up("");
    let (gateway, key) = (Gateway::of(&up), dir.faucet().unwrap().key(LedgerId(0), 1));
    let send = |nonce, payload, count| {
        let order = SendRequest {
            destination: LedgerId(1),
            to: AccountId(2).into(),
            expires_ms: None,
            payload,
        };
        let (network, action) = (dir.network().id(), Action::Send(vec![order; count]));
        let sent =
            Transaction::sign(network, LedgerId(0), AccountId(1), nonce, action, &key).unwrap();
        let signed = json!({ "transaction": hex::encode(sent.bytes()) });
        eventually(|| gateway.post("/v1/transactions", &signed).status != 503);
        (format!("/v1/transactions/0/{}", sent.id()), signed)
    };
    let payment = Payload::Transfer { asset: AssetId(0), amount: 5, reference: Default::default() };
    let (by_id, signed) = send(0, payment, 1);

    // History is pruned only behind a snapshot, which takes some work.
    let mut nonce = 0;
    eventually(|| {
        nonce += 1;
        send(nonce, Payload::Notice { text: Default::default() }, MAX_SEND_REQUESTS);
        gateway.get(&by_id).status == 410
    });
    gateway.get(&format!("{by_id}/status")).refused(410, "pruned");
    let newcomer = Workspace::start(workspace.command("explorer --json --http 127.0.0.1:0"));
    Gateway::of(&newcomer).post("/v1/transactions", &signed).refused(410, "pruned");
    // The gateway that took the payment may still have its block.
    match gateway.post("/v1/transactions", &signed) {
        again if again.status == 200 => {
            let again = again.ok();
            assert!(by_id.ends_with(again["id"].as_str().unwrap()), "{again}");
            assert_eq!(again["spans"], json!([{ "destination": 1, "start": 0, "end": 1 }]));
        }
        again => again.refused(410, "pruned"),
    }
    gateway.get("/v1/ledgers/0/accounts/1/transactions/0").refused(410, "pruned");
    gateway.get("/v1/ledgers/0/accounts/1/transactions/99999").refused(404, "not-yet");
    workspace.assert_fails(
        "send transfer --from 0/1 --to 1/2 --amount 0.05 --nonce 0",
        "too old to know",
    );
    assert_eq!(workspace.run("balance 0/1")["balances"]["EUR"], eur(OPENING_BALANCE - 5));
}
