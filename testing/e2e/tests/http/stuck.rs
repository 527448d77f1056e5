//! The command and the API name the cause of a message's delay, in the same words. Frozen lanes are
//! tested in `accountability`, which has the Byzantine validators to freeze one.

use std::time::SystemTime;

use serde_json::{Value, json};
use tidewater_ledger_state::{AccountId, Action, Payload, SendRequest, Transaction};
use tidewater_protocol::LedgerId;

use crate::client::Gateway;
use crate::driver::{LONG_TIMEOUT, SMALL, Up, Workspace, eventually};

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("a clock").as_millis() as u64
}

/// One field of each step.
fn steps(status: &Value, field: &str) -> Value {
    status["timeline"].as_array().into_iter().flatten().map(|step| step[field].clone()).collect()
}

fn awaits_steps(workspace: &Workspace, subject: &str, field: &str, expected: Value) -> Vec<u64> {
    let mut status = Value::Null;
    eventually(|| {
        status = workspace.attempt(&format!("status {subject}")).1;
        steps(&status, field) == expected
    });
    serde_json::from_value(steps(&status, "time_ms")).expect("every step has a time")
}

/// So many notices from 0/3 to 1/9, in one transaction.
fn notices(workspace: &Workspace, count: usize) -> Transaction {
    let (dir, ledger) = (workspace.network_dir(), LedgerId(0));
    let payload = Payload::Notice { text: "hello".into() };
    let order = SendRequest {
        destination: LedgerId(1),
        to: AccountId(9).into(),
        expires_ms: None,
        payload,
    };
    let (action, key) =
        (Action::Send(vec![order; count]), dir.faucet().expect("keys").key(ledger, 3));
    Transaction::sign(dir.network().id(), ledger, AccountId(3), 0, action, &key).expect("it fits")
}

fn submit(gateway: &Gateway, transaction: &Transaction) {
    let signed = json!({ "transaction": hex::encode(transaction.bytes()) });
    eventually(|| gateway.post("/v1/transactions", &signed).status == 200);
}

#[test]
fn each_thing_that_holds_a_message_up_is_named_in_turn() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    let waits_for = |cause: &str, words: &str| {
        let is_named = |status: Value| {
            let reason = status["waiting"]["reason"].as_str().unwrap_or_default();
            status["waiting"]["cause"] == cause && reason.contains(words)
        };
        eventually(|| is_named(workspace.attempt("status 0/1/0").1));
        eventually(|| is_named(gateway.get("/v1/messages/0/1/0").json()));
    };
    workspace.wait_for("health", "/margin", 1);

    workspace.run("nodes stop validator/0..1");
    workspace.run("nodes stop relayer/0");
    workspace.wait_for("health", "/margin", -1);
    assert!(!workspace.attempt("health").0);
    workspace.run(&format!("send transfer --from 0/0 --to 1/999 --amount 0.05 {LONG_TIMEOUT}"));
    waits_for("quorum", "2 of 3 votes, missing validator/0, validator/1");

    workspace.run("nodes start validator/0");
    workspace.wait_for("health", "/margin", 0);
    waits_for("relayer", "no relayer is delivering");
    workspace.wait_for("status 0/1/0", "/stage", "certified");
    workspace.wait_for("health", "/lanes/0/backlog", 1);

    workspace.run("nodes stop ledger/0/0..3");
    waits_for("source", "source unreachable");
    workspace.run("nodes start ledger/0/0..3");

    workspace.run("nodes stop ledger/1/0..1");
    waits_for("destination", "ledger frankfurt has made no block for");
    workspace.run("nodes stop ledger/1/2..3");
    waits_for("destination", "destination unreachable");

    workspace.run("nodes start ledger/1/0..3");
    workspace.run("nodes start relayer/0");
    let all = json!(["submitted", "final", "certified", "refused", "acknowledged", "refunded"]);
    awaits_steps(&workspace, "0/1/0", "stage", all);
    // Every replica that saw the transaction arrive has restarted since.
    awaits_steps(
        &workspace,
        "0/1/0",
        "clock",
        json!(["bound", "block", "votes", "block", "block", "block"]),
    );

    let nodes = workspace.run("nodes");
    let replica = nodes["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "ledger/0/0");
    let replica = Gateway::at(replica.unwrap()["metrics"].as_str().unwrap());
    workspace.assert_fails(
        "send transfer --from 0/0 --to 1/0 --amount 99999999999.99 --timeout 180",
        "holds only",
    );
    let overdrafts = "tidewater_transactions_failed_total{reason=\"Overdraft\"} 1";
    eventually(|| replica.get("/metrics").text().contains(overdrafts));
    eventually(|| gateway.get("/metrics").text().contains("tidewater_quorum_margin 0"));
}

#[test]
fn a_certified_message_is_not_shown_as_merely_final_when_its_validators_fall_silent() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    let gateway = Gateway::of(&up);
    workspace.run("nodes stop relayer/0");
    submit(&gateway, &notices(&workspace, 1));
    workspace.wait_for("status 0/1/0", "/stage", "certified");

    workspace.run("nodes stop validator/0..1");
    eventually(|| {
        let statuses = [workspace.run("status 0/1/0"), gateway.get("/v1/messages/0/1/0").json()];
        assert!(statuses.iter().all(|it| it["stage"] != "final"), "{statuses:?}");
        statuses.iter().all(|it| it["stage"] == "unknown" && it["waiting"]["cause"] == "quorum")
    });
    workspace.run("nodes start validator/0..1");
    workspace.wait_for("status 0/1/0", "/stage", "certified");
}

#[test]
fn each_stage_has_the_time_at_which_it_was_reached_and_not_that_of_asking() {
    let workspace = &Workspace::new();
    let up = workspace.up(SMALL);
    let (gateway, transaction) = (&Gateway::of(&up), &notices(workspace, 1));
    let id = &format!("0/{}", transaction.id());
    gateway.get(&format!("/v1/transactions/{id}/status")).refused(404, "not-yet");
    // The source's time may lag the wall clock, so its own last block gives the first moment.
    workspace.run("send notice --from 1/3 --to 0/9 --text hello");
    let mut began = None;
    eventually(|| {
        let status = workspace.attempt("status 1/0/0").1;
        let mut steps = status["timeline"].as_array().into_iter().flatten();
        let applied = steps.find(|it| it["stage"] == "applied" && it["clock"] == "block");
        began = applied.and_then(|it| it["time_ms"].as_u64());
        began.is_some()
    });
    workspace.run("nodes stop validator/0..1 relayer/0 ledger/0/0..1");

    // Each stage is held back until a moment that we know, and seen before the next is let go.
    let mut moments = Vec::from_iter(began);
    let mut release = |nodes: &str| {
        moments.push(now_ms());
        workspace.run(&format!("nodes start {nodes}"));
    };
    std::thread::scope(|scope| {
        scope.spawn(|| submit(gateway, transaction));
        workspace.wait_for(&format!("status {id}"), "/waiting/cause", "source");
        // Two replicas of four may be the stale ones, so they cannot say that it is not final.
        let status = gateway.get(&format!("/v1/transactions/{id}/status")).ok();
        assert_eq!(status["stage"], "unknown");
        assert_eq!(steps(&status, "stage"), json!(["submitted"]));
        release("ledger/0/0..1");
    });
    awaits_steps(workspace, id, "stage", json!(["submitted", "final"]));
    release("validator/0");
    workspace.wait_for("status 0/1/0", "/timeline/2/clock", "votes");
    release("relayer/0");
    workspace.wait_for("status 0/1/0", "/acknowledged", true);
    moments.push(now_ms());

    let clocks = json!(["replica", "block", "votes", "block", "block"]);
    let times = awaits_steps(workspace, "0/1/0", "clock", clocks);
    // The block may have been proposed while the ledger could not finalize it.
    let [m, t] = [&moments, &times];
    let in_turn = [m[0], t[0], m[1].min(t[1]), t[1], m[2], t[2], m[3], t[3], t[4], m[4]];
    assert!(in_turn.is_sorted(), "{moments:?} {times:?}");
    workspace.wait_for("status 0/1/0", "/transaction", id.as_str());

    workspace.run("nodes stop validator/0");
    let clocks = json!(["replica", "block", "bound", "block", "block"]);
    assert_eq!(awaits_steps(workspace, "0/1/0", "clock", clocks)[2], times[3]);
}

#[test]
fn a_message_behind_others_is_told_how_many_and_how_long() {
    let workspace = Workspace::new();
    let up = workspace.up(SMALL);
    workspace.run("nodes stop relayer/0");
    submit(&Gateway::of(&up), &notices(&workspace, 4000));

    // An honest relayer would be done before anybody could ask. This one brings 20 messages a second.
    std::fs::write(workspace.path("nobody.toml"), "validators = []").unwrap();
    let config = workspace.host().config("relayer/0".parse().unwrap());
    let mut relayer = workspace.harness_command(
        "attack relayer --behaviour trickle --conspiracy nobody.toml --tally tally",
    );
    let _relayer =
        Up { process: relayer.arg("--config").arg(config).spawn().unwrap(), ready: Value::Null };
    eventually(|| {
        let waiting = &workspace.attempt("status 0/1/3999").1["waiting"];
        let reason = waiting["reason"].as_str().unwrap_or_default();
        let Some((ahead, seconds)) = reason.split_once(" others, about ") else { return false };
        let number = |text: &str| text.replace(|it: char| !it.is_ascii_digit(), "").parse::<u64>();
        let rate = number(ahead).unwrap() / number(seconds).unwrap();
        assert!((10..=40).contains(&rate), "{reason}");
        waiting["cause"] == "backlog" && reason.starts_with("behind ")
    });
}
