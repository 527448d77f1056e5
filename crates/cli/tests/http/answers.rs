//! Nobody is given a wrong answer: by a source that lost history, by a replica that is cut off, or
//! after the retention.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::process::Command;

use serde_json::json;

use crate::client::Gateway;
use crate::partition::Partition;
use crate::rig::{Desk, OPENING, SMALL, eventually};

fn reconfigure(desk: &Desk, node: &str, change: impl FnOnce(String) -> String) {
    let file = desk.host().config(node.parse().unwrap());
    fs::write(&file, change(fs::read_to_string(&file).unwrap())).unwrap();
}

fn restart(desk: &Desk, nodes: &str) {
    desk.run(&format!("nodes stop {nodes}"));
    desk.run(&format!("nodes start {nodes}"));
}

#[test]
fn a_source_that_is_restored_from_a_backup_shows_no_sender_another_messages_receipt() {
    let desk = Desk::new();
    let up = desk.up(SMALL);
    let pay = |amount: u64| format!("transfer --from 0/1 --to 1/2 --amount {amount}");
    let while_stopped = |script: &str| {
        desk.run("nodes stop ledger/0/0..3");
        for replica in 0..4 {
            let data = desk.host().data(format!("ledger/0/{replica}").parse().unwrap());
            assert!(Command::new("sh").args(["-c", script]).arg(data).status().unwrap().success());
        }
        desk.attempt("nodes start ledger/0/0..3");
    };
    desk.send(&pay(1));
    while_stopped(r#"cp -a "$0" "$0.backup""#);
    assert_eq!(desk.send(&pay(10))["message"], "0/1/1");
    while_stopped(r#"rm -r "$0" && mv "$0.backup" "$0""#);

    // Either the ledger refuses to sign, or the payment gets a number that has been applied.
    let (succeeded, result) = desk.attempt(&format!("send {} --wait --timeout 15", pay(100)));
    assert!(!succeeded, "{result}");
    if result["error"].as_str().unwrap().contains("displaced") {
        assert_eq!(desk.run("status 0/1/1")["stage"], "displaced");
        Gateway::of(&up).get("/v1/messages/0/1/1/receipt").refused(409, "displaced");
        assert_eq!(desk.run("proof 0/1/1")["outcome"], "sent, outcome not shown");
    }
    assert_eq!(desk.run("balance 1/2")["balances"][0], OPENING + 11);
}

#[test]
fn a_replica_that_is_cut_off_is_not_ready_and_denies_no_receipt() {
    let (desk, partition) = (Desk::new(), Partition::start());
    let up = desk.up(SMALL);
    let gateway = Gateway::of(&up);
    for replica in 0..4 {
        let only = if replica == 0 { "[]" } else { r#"["ledger/1/0"]"# };
        let proxy = format!("\n[proxy]\naddress = \"{}\"\nonly = {only}\n", partition.address);
        reconfigure(&desk, &format!("ledger/1/{replica}"), |config| config + &proxy);
    }
    restart(&desk, "ledger/1/0..3");
    desk.send("transfer --from 0/1 --to 1/2 --amount 1");
    desk.awaits("health", "/ledgers/1/margin", 1);
    let nodes = desk.run("nodes");
    let victim = nodes["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "ledger/1/0");
    let victim = Gateway::at(victim.unwrap()["metrics"].as_str().unwrap());

    partition.cut();
    desk.send("transfer --from 0/1 --to 1/2 --amount 2");
    for _ in 0..12 {
        gateway.get("/v1/messages/0/1/1/receipt").ok();
        assert_eq!(gateway.get("/v1/messages/0/1/1").ok()["stage"], "applied");
    }
    eventually(|| victim.get("/readyz").status == 503);
    desk.awaits("health", "/ledgers/1/not_ready", json!([0]));
    let said = || String::from_utf8(desk.command("health").output().unwrap().stdout).unwrap();
    eventually(|| said().contains("Ledger 1 has no spare replica. Not ready: ledger/1/0."));

    // With only the stale replica left, there is no answer at all.
    desk.run("nodes stop ledger/1/1..3");
    gateway.get("/v1/messages/0/1/1/receipt").refused(503, "unavailable");
    assert_eq!(gateway.get("/v1/messages/0/1/1").ok()["waiting"]["cause"], "destination");

    partition.heal();
    desk.run("nodes start ledger/1/1..3");
    eventually(|| victim.get("/readyz").status == 200);
}
