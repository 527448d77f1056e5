//! A destination's governors limit, pause and resume a lane alone, and everybody is told the truth.

use serde_json::json;

use crate::client::Gateway;
use crate::rig::{Desk, OPENING, PATIENTLY, SMALL, eventually};

fn key(ledger: u16, governor: u16) -> String {
    format!("--key .tidewater/faucet/governor-{ledger}-{governor}.key")
}

/// Two of ledger 1's governors give an order.
fn govern(desk: &Desk, order: &str) {
    let given = desk.run(&format!("limits {order} {} {} {PATIENTLY}", key(1, 0), key(1, 1)));
    assert_eq!(given["in_effect"], true);
}

#[test]
fn a_transfer_over_the_cap_is_held_through_a_restart_and_then_released_or_cancelled() {
    let desk = &Desk::new();
    let up = desk.up(SMALL);
    govern(desk, "set 0/1 --cap 100");
    desk.send("transfer --from 0/1 --to 1/2 --amount 90");
    for amount in [50, 7] {
        let pay = format!("send transfer --from 0/1 --to 1/2 --amount {amount} --wait {PATIENTLY}");
        let (succeeded, sent) = desk.attempt(&pay);
        assert!(!succeeded && sent["stage"] == "held", "{sent}");
    }
    drop(up);
    let up = desk.up(SMALL);
    let gateway = Gateway::of(&up);
    let reason = "ledger 1 holds it, and it would take the position from 90 past the cap of 100";
    desk.awaits("status 0/1/1", "/waiting", json!({ "cause": "limit", "reason": reason }));
    desk.awaits("health", "/lanes/0/held", 2);
    assert!(!desk.attempt("health").0);
    desk.awaits("limits held 0/1", "/held/1/amount", 7);
    desk.awaits("limits show 1", "/lanes/0/assets/0/position", 90);
    desk.awaits("balance 1/2", "/balances/0", OPENING + 90);
    assert_eq!(gateway.get("/v1/lanes/0/1/held?after=1").ok()["items"][0]["message"], "0/1/2");
    assert_eq!(gateway.get("/v1/messages/0/1/1/receipt").ok()["held"], json!([1]));
    gateway.get("/v1/messages/0/1/1/resolution").refused(404, "not-yet");
    let nodes = desk.run("nodes");
    let replica = nodes["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "ledger/1/0");
    let replica = Gateway::at(replica.unwrap()["metrics"].as_str().unwrap());
    let held = r#"tidewater_lane_held_amount{source="0",asset="0"} 57"#;
    eventually(|| replica.get("/metrics").text().contains(held));
    desk.run("proof 0/1/1 --out held.proof");
    assert!(!desk.attempt("verify held.proof").0);

    govern(desk, "cancel 0/1 2");
    desk.awaits("status 0/1/2", "/stage", "refunded");
    desk.send("transfer --from 1/3 --to 0/3 --amount 40");
    desk.awaits("status 0/1/1", "/stage", "applied");
    desk.run("proof 0/1/1 --out released.proof");
    desk.run("verify released.proof");
    assert!(gateway.get("/v1/messages/0/1/1/resolution").ok()["refusal"].is_null());
    desk.awaits("balance 1/2", "/balances/0", OPENING + 140);
    desk.awaits("balance 0/1", "/balances/0", OPENING - 140);
    eventually(|| gateway.get("/v1/limits").ok()["lanes"][1]["assets"][0]["position"] == 100);
}

#[test]
fn governors_pause_and_resume_their_own_lane_and_the_source_keeps_to_their_rate() {
    let desk = &Desk::new();
    let _up = desk.up(SMALL);
    desk.refuses(&format!("limits pause 0/1 {} {}", key(0, 0), key(0, 1)), "not the key of a gov");
    desk.refuses(&format!("limits pause 0/1 {}", key(1, 0)), "needs 2 governors");
    let begun = desk.run(&format!("limits pause 0/1 {} --order pause.order", key(1, 0)));
    assert_eq!(begun["in_effect"], false);
    let approve = format!("limits approve pause.order {} {PATIENTLY}", key(1, 2));
    assert_eq!(desk.run(&approve)["in_effect"], true);

    desk.run(&format!("send transfer --from 0/1 --to 1/2 --amount 5 {PATIENTLY}"));
    desk.awaits("status 0/1/0", "/waiting/cause", "paused");
    desk.awaits("health", "/lanes/0/paused/cause", "governors");
    desk.send("transfer --from 1/3 --to 0/3 --amount 1");
    desk.awaits("status 1/0/0", "/acknowledged", true);
    assert_eq!(desk.run("lanes")["lanes"][0]["applied"], 0);

    govern(desk, "resume 0/1");
    desk.awaits("status 0/1/0", "/stage", "applied");
    desk.refuses(&approve, "the next is order 2");

    govern(desk, "set 0/1 --asset 1 --rate 1600");
    desk.awaits("status 1/0/1", "/stage", "applied");
    let pay =
        |from, amount| format!("transfer --from 0/{from} --to 1/2 --asset 1 --amount {amount}");
    desk.refuses(&format!("send {} {PATIENTLY}", pay(1, 101)), "send only 100 of asset 1");
    desk.send(&pay(1, 100));
    desk.send(&pay(2, 12));
}
