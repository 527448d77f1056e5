//! Whatever holds a message up is named, in the same words by the command and by the API.

use serde_json::{Value, json};

use crate::client::Gateway;
use crate::rig::{Desk, PATIENTLY, SMALL, eventually};

fn stages(status: &Value) -> Vec<&Value> {
    status["timeline"].as_array().expect("a timeline").iter().map(|step| &step["stage"]).collect()
}

#[test]
fn each_thing_that_holds_a_message_up_is_named_in_turn() {
    let desk = Desk::new();
    let up = desk.up(SMALL);
    let gateway = Gateway::of(&up);
    desk.awaits("health", "/margin", 1);

    desk.run("nodes stop validator/0..1");
    desk.run("nodes stop relayer/0");
    desk.awaits("health", "/margin", -1);
    assert!(!desk.attempt("health").0);
    desk.run(&format!("send transfer --from 0/0 --to 1/999 --amount 5 {PATIENTLY}"));
    let reason = "2 of 3 votes, missing validator/0, validator/1";
    desk.awaits("status 0/1/0", "/waiting/reason", reason);
    eventually(|| gateway.get("/v1/messages/0/1/0").json()["waiting"]["reason"] == reason);

    desk.run("nodes start validator/0");
    desk.awaits("health", "/margin", 0);
    desk.awaits("status 0/1/0", "/waiting/cause", "relayer");
    desk.awaits("status 0/1/0", "/stage", "certified");
    desk.awaits("health", "/lanes/0/backlog", 1);

    desk.run("nodes stop ledger/1/0..3");
    desk.awaits("status 0/1/0", "/waiting/cause", "destination");

    desk.run("nodes start ledger/1/0..3");
    desk.run("nodes start relayer/0");
    let all = json!(["final", "certified", "refused", "acknowledged", "refunded"]);
    eventually(|| {
        let (succeeded, status) = desk.attempt("status 0/1/0");
        succeeded && json!(stages(&status)) == all && status["timeline"][0]["time_ms"].is_u64()
    });

    let nodes = desk.run("nodes");
    let replica = nodes["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "ledger/0/0");
    let replica = Gateway::at(replica.unwrap()["metrics"].as_str().unwrap());
    desk.refuses(
        "send transfer --from 0/0 --to 1/0 --amount 9999999999999 --timeout 180",
        "holds only",
    );
    let overdrafts = "tidewater_transactions_rejected_total{reason=\"Overdraft\"} 1";
    eventually(|| replica.get("/metrics").text().contains(overdrafts));
    eventually(|| gateway.get("/metrics").text().contains("tidewater_quorum_margin 0"));
}
