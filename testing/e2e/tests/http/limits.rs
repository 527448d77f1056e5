//! A destination's governors cap, pause and resume a lane alone, and everybody is told the truth.

use serde_json::json;

use crate::client::Gateway;
use crate::driver::{LONG_TIMEOUT, OPENING_BALANCE, SMALL, Workspace, eur, eventually};

fn key(ledger: u16, governor: u16) -> String {
    format!("--key .tidewater/faucet/governor-{ledger}-{governor}.key")
}

/// Two of ledger 1's governors give an order.
fn govern(workspace: &Workspace, order: &str) {
    let given =
        workspace.run(&format!("limits {order} {} {} {LONG_TIMEOUT}", key(1, 0), key(1, 1)));
    assert_eq!(given["in_effect"], true);
}

#[test]
fn a_cap_refuses_transfers_and_a_refund_over_it_stays_in_suspense_through_a_restart_until_paid_out()
{
    let workspace = &Workspace::new();
    let up = workspace.up(SMALL);
    let pay = |rest: &str| format!("send transfer {rest} {LONG_TIMEOUT}");

    // The source learns the cap, and refuses what exceeds its room.
    govern(workspace, "set 0/1 --cap 1.00");
    workspace.wait_for("status 1/0/0", "/stage", "applied");
    workspace.send("transfer --from 0/1 --to 1/2 --amount 0.90");
    workspace
        .assert_fails(&pay("--from 0/1 --to 1/2 --amount 0.11"), "leaves room for only 0.10 EUR");
    workspace.wait_for("limits show 0", "/lanes/0/assets/0/reverse_room", "0.10");

    // A transfer that was on its way when the cap fell is refused and refunded.
    govern(workspace, "pause 0/1");
    workspace.run(&pay("--from 0/1 --to 1/2 --amount 0.10"));
    govern(workspace, "set 0/1 --cap 0.60");
    govern(workspace, "resume 0/1");
    workspace.wait_for("status 0/1/1", "/stage", "refunded");
    workspace.run("proof 0/1/1 --out refunded.proof");
    let verified = workspace.run("verify refunded.proof --accept refunded");
    assert_eq!(verified["reason"], "the transfer would exceed the destination's cap on its source");
    workspace.wait_for("balance 0/1", "/balances/EUR", eur(OPENING_BALANCE - 90));

    // This takes the position to 50, and its refund would take it back to 90.
    let astray = workspace.run(&pay("--from 1/3 --to 0/999999 --amount 0.40"));
    let astray = astray["message"].as_str().unwrap();
    workspace.wait_for(&format!("status {astray}"), "/stage", "suspended");
    drop(up);
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    let has = |position: u64, suspense: u64| {
        let limits = gateway.get("/v1/limits").ok();
        let room = OPENING_BALANCE + position + suspense;
        let due = json!({ "asset": "EUR", "position": eur(position), "cap": "0.60", "suspense": eur(suspense), "reverse_room": eur(room) });
        limits["lanes"][1]["assets"][0] == due
    };
    eventually(|| has(50, 40));
    workspace.wait_for("balance 1/3", "/balances/EUR", eur(OPENING_BALANCE - 40));
    eventually(|| gateway.get(&format!("/v1/messages/{astray}")).ok()["stage"] == "suspended");
    let refusal = gateway.get("/v1/messages/0/1/2/receipt").ok()["refusals"][0].clone();
    assert!(
        refusal["reason"].as_str().unwrap().contains("suspense") && refusal["refund"].is_null()
    );
    let nodes = workspace.run("nodes");
    let replica = nodes["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "ledger/1/0");
    let replica = Gateway::at(replica.unwrap()["metrics"].as_str().unwrap());
    let suspense = r#"tidewater_lane_suspense{source="0",asset="0"} 40"#;
    eventually(|| replica.get("/metrics").text().contains(suspense));
    workspace.run(&format!("proof {astray} --out suspended.proof"));
    assert!(!workspace.attempt("verify suspended.proof --accept delivered,refunded").0);
    let verified = workspace.run("verify suspended.proof --accept refused");
    assert_eq!(verified["outcome"], "failed, refund in suspense");
    workspace.run("audit");

    let pay_out =
        |rest| format!("limits pay-out 0/1 {rest} {} {} {LONG_TIMEOUT}", key(1, 0), key(1, 1));
    let claim = json!({ "claim": 0, "account": "3", "asset": "EUR", "amount": "0.40", "transfer": astray, "cause": "refund" });
    assert_eq!(workspace.run("limits claims 0/1")["claims"], json!([claim]));
    workspace.assert_fails(&pay_out("--claim 1"), "the lane has no claim 1");
    workspace.assert_fails(&pay_out("--claim 0 --to 999999"), "the payee does not exist");
    govern(workspace, "pay-out 0/1 --claim 0");
    workspace.assert_fails(&pay_out("--claim 0"), "has been paid or dismissed already");
    workspace.wait_for("balance 1/3", "/balances/EUR", eur(OPENING_BALANCE));
    eventually(|| has(90, 0));
    workspace.run("audit");
}

#[test]
fn governors_pause_and_resume_their_own_lane() {
    let workspace = &Workspace::new();
    let _up = workspace.up(SMALL);
    workspace.assert_fails(
        &format!("limits pause 0/1 {} {}", key(0, 0), key(0, 1)),
        "not the key of a gov",
    );
    workspace.assert_fails(&format!("limits pause 0/1 {}", key(1, 0)), "needs 2 governors");
    let begun = workspace.run(&format!("limits pause 0/1 {} --order pause.order", key(1, 0)));
    assert_eq!(begun["in_effect"], false);
    let approve = format!("limits approve pause.order {} {LONG_TIMEOUT}", key(1, 2));
    assert_eq!(workspace.run(&approve)["in_effect"], true);

    workspace.run(&format!("send transfer --from 0/1 --to 1/2 --amount 0.05 {LONG_TIMEOUT}"));
    workspace.wait_for("status 0/1/0", "/waiting/cause", "paused");
    workspace.wait_for("health", "/lanes/0/paused/cause", "governors");
    workspace.send("transfer --from 1/3 --to 0/3 --amount 0.01");
    workspace.wait_for("status 1/0/0", "/acknowledged", true);
    assert_eq!(workspace.run("lanes")["lanes"][0]["applied"], 0);

    govern(workspace, "resume 0/1");
    workspace.wait_for("status 0/1/0", "/stage", "applied");
    // The old order is still reported as executed, and is not executed again.
    let again = workspace.run(&approve);
    assert_eq!((&again["executed"], &again["in_effect"]), (&json!(true), &json!(false)));
    let lane = workspace.run("limits show 1")["lanes"][0].clone();
    assert_eq!((&lane["paused"], &lane["next_order"]), (&json!(null), &json!(2)));
}
