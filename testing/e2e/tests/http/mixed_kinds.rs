//! The commands, the gateway and the SDK on a network of two PostgreSQL ledgers, `london` and
//! `frankfurt`, and the reference ledger `new-york`.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_ledger_client::{Client, Event, Session, SessionOptions};
use tidewater_ledger_state::{AccountId, Action, AssetId, MessageError, Payload, SendRequest};
use tidewater_postgres::ServerPrograms;
use tidewater_protocol::{LedgerId, SigningKey};

use crate::client::Gateway;
use crate::driver::{LONG_TIMEOUT, SMALL, Up, Workspace, eventually, signal};

const FLAGS: &str =
    "--kinds postgres,postgres --ledgers 3 --validators 4 --relayers 1 --accounts 30";

fn psql(up: &Up, ledger: &str, sql: &str) -> String {
    let url = up.ready["ledgers"]["databases"][ledger]["application"].as_str().expect("a URL");
    let mut psql = Command::new(ServerPrograms::find().expect("PostgreSQL").path("psql"));
    let output = psql.args([url, "-XAtc", sql]).output().expect("psql runs");
    String::from_utf8_lossy(&output.stdout).trim().into()
}

/// Pays 12.50 EUR from `london`, and returns the message's id.
fn pay(up: &Up, key: &str, destination: &str, recipient: &str) -> String {
    let sql = format!(
        "select ledger.pay('{key}', '0', '{destination}', '{recipient}', 'EUR', 12.50, '{key}') > 0"
    );
    eventually(|| psql(up, "london", &sql) == "t");
    let sql = format!("select sequence from tidewater.sends where key = '{key}'");
    eventually(|| !psql(up, "london", &sql).is_empty());
    format!("london/{destination}/{}", psql(up, "london", &sql))
}

/// Sends from `new-york` to `london` and waits. Returns the message's id and the command's result.
fn send(workspace: &Workspace, recipient: &str) -> (String, Value) {
    let line =
        format!("send transfer --to london/{recipient} --amount 12.50 --wait {LONG_TIMEOUT}");
    let (_, result) = workspace.attempt(&line);
    (result["message"].as_str().unwrap_or_else(|| panic!("{result}")).into(), result)
}

fn assert_proves(workspace: &Workspace, message: &str, outcome: &str) {
    workspace.wait_for(&format!("proof {message} --out it.proof"), "/outcome", outcome);
    let (is_accepted, verified) = workspace.attempt("verify it.proof");
    assert_eq!((is_accepted, &verified["outcome"]), (outcome == "delivered", &json!(outcome)));
}

#[test]
fn every_direction_has_a_status_a_receipt_and_a_proof_also_after_a_restart() {
    let workspace = Workspace::new();
    let up = workspace.up(FLAGS);
    let gateway = Gateway::of(&up);
    let [(paid, applied), (bounced, refused)] = ["7", "nobody"].map(|it| send(&workspace, it));
    assert_eq!([&applied["stage"], &refused["stage"]], ["applied", "refused"]);
    let mut cases = vec![(paid, true), (bounced, false)];
    for ledger in ["frankfurt", "new-york"] {
        cases.push((pay(&up, &format!("{ledger}-good"), ledger, "7"), true));
        cases.push((pay(&up, &format!("{ledger}-bad"), ledger, "nobody"), false));
    }
    for round in ["before", "after"] {
        for (message, is_delivered) in &cases {
            let (stage, outcome) = match is_delivered {
                true => ("applied", "delivered"),
                false => ("refunded", "failed and refunded"),
            };
            let line = format!("status {message}");
            workspace.wait_for(&line, "/stage", stage);
            workspace.wait_for(&line, "/source_outcome/delivered", *is_delivered);
            workspace.wait_for(&line, "/body/amount", "12.50");
            assert_proves(&workspace, message, outcome);
            for route in ["receipt?wait_ms=30000", "proof", "proof?aggregate=true"] {
                let path = format!("/v1/messages/{message}/{route}");
                eventually(|| gateway.get(&path).status == 200);
            }
        }
        if round == "before" {
            workspace.run("nodes stop ledger/0..1/0 database/0..1");
            workspace.run("nodes start ledger/0..1/0 database/0..1");
        }
    }
    let examined = workspace.run("recovery examine london");
    for lane in examined["lanes"].as_array().expect("a list") {
        assert!(
            lane["applied"].as_u64() > Some(0) && lane["compared"] == lane["applied"],
            "{lane}"
        );
    }
    eventually(|| workspace.attempt("health").0);
    workspace.wait_for("committee show", "/settled", true);
    for line in ["lanes", "limits", "positions", "evidence list"] {
        workspace.run(line);
    }
    for route in ["health", "limits", "evidence", "lanes/london/new-york/messages"] {
        eventually(|| gateway.get(&format!("/v1/{route}")).status == 200);
    }
}

#[test]
fn what_only_a_reference_ledger_has_is_explained() {
    let workspace = Workspace::new();
    let up = workspace.up(FLAGS);
    let transaction = format!("london/{}", "0".repeat(64));
    for line in [
        "balance london/0",
        "notices london/alice",
        "send transfer --from london/0 --to new-york/0 --amount 1",
        "undeploy --from london/0 london/5",
        "keys export london/0 it.key",
        &format!("status {transaction}"),
        &format!("proof {transaction}"),
    ] {
        workspace.assert_fails(line, "ledger london is connected through an agent");
    }
    let gateway = Gateway::of(&up);
    let body = json!({ "source": "london", "from": "0", "destination": "new-york", "to": "0", "asset": "EUR", "amount": "1" });
    for response in [
        gateway.get("/v1/ledgers/london/accounts/0"),
        gateway.get(&format!("/v1/transactions/{transaction}")),
        gateway.get(&format!("/v1/transactions/{transaction}/status")),
        gateway.post("/v1/faucet/transfers", &body),
    ] {
        let (status, text) = (response.status, response.text());
        assert!(status == 404 && text.contains("connected through an agent"), "{text}");
    }
}

#[test]
fn a_stopped_database_gives_cannot_tell_and_its_governors_can_set_a_cap() {
    let workspace = Workspace::new();
    let up = workspace.up(FLAGS);
    let delivered = pay(&up, "early", "frankfurt", "7");
    workspace.wait_for(&format!("status {delivered}"), "/source_outcome/delivered", true);
    workspace.run("nodes stop database/1");
    let waiting = pay(&up, "late", "frankfurt", "7");
    workspace.wait_for(&format!("status {waiting}"), "/stage", "unknown");
    workspace.wait_for("health", "/ledgers/1/live", false);
    assert_proves(&workspace, &waiting, "sent, outcome not shown");
    // The source still knows the earlier outcome.
    workspace.wait_for(&format!("status {delivered}"), "/stage", "applied");
    assert_proves(&workspace, &delivered, "applied, and delivered on its source's word");
    workspace.run("nodes start database/1");
    workspace.wait_for(&format!("status {waiting}"), "/stage", "applied");

    let keys = [0, 1].map(|it| format!("--key .tidewater/faucet/governor-0-{it}.key")).join(" ");
    workspace
        .run(&format!("limits set new-york/london --asset EUR --cap 1.00 {keys} {LONG_TIMEOUT}"));
    let (_, result) = workspace.attempt("send transfer --to london/7 --amount 5 --wait");
    assert!(result.to_string().contains("cap"), "{result}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_reports_each_receipt_once_while_the_destinations_agent_is_killed() {
    const COUNT: u64 = 3000;
    let workspace = Workspace::new();
    let up = workspace.up(FLAGS);
    let (dir, source) = (workspace.network_dir(), LedgerId(2));
    let key = dir.faucet().expect("a faucet").key(source, 0);
    let client = Client::new(dir.network(), dir.dialer());
    let mut wallet = client.wallet(source, AccountId(0), key).await.expect("a wallet");
    let (session, mut events) =
        Session::start(dir.network(), dir.dialer(), SessionOptions::default());
    let (sender, host) = (session.clone(), workspace.host());
    tokio::spawn(async move {
        for tag in 0..COUNT {
            let payload = Payload::Transfer { asset: AssetId(0), amount: 1, reference: "".into() };
            let to = AccountId(if tag % 10 == 0 { 999 } else { 7 }).into();
            let request = SendRequest { destination: LedgerId(0), to, expires_ms: None, payload };
            let transaction = wallet.sign(Action::Send(vec![request])).expect("a transaction");
            sender.submit(transaction, tag).expect("room");
            let agent =
                host.pids().expect("pids").get(&"ledger/0/0".parse().expect("a name")).copied();
            agent.filter(|_| tag % 1000 == 500).inspect(|pid| signal((*pid).into(), Signal::KILL));
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    });
    let (mut tags, mut outcomes) = (BTreeMap::new(), BTreeMap::new());
    while outcomes.len() < COUNT as usize {
        let batch = tokio::time::timeout(Duration::from_secs(180), events.recv()).await;
        for event in batch.expect("an event in time").expect("a session").events {
            match event {
                Event::Accepted { tag, messages, .. } => {
                    _ = tags.insert(messages[0].sequence.0, tag)
                }
                Event::Receipts { sequences, refusals, .. } => {
                    for sequence in sequences.start.0..sequences.end.0 {
                        let refusal = refusals.iter().find(|it| it.0.0 == sequence).map(|it| it.1);
                        assert!(outcomes.insert(tags[&sequence], refusal).is_none());
                    }
                }
                Event::Deferred { .. } => {}
                other => panic!("{other:?}"),
            }
        }
    }
    for (tag, refusal) in outcomes {
        assert_eq!(refusal, (tag % 10 == 0).then_some(MessageError::UnknownRecipient), "{tag}");
    }
    let applied = "select count(*) from tidewater.received where refusal is null";
    assert_eq!(psql(&up, "london", applied), (COUNT * 9 / 10).to_string());
}

/// After a snapshot and a restart, the agent has only the headers of blocks that did something.
#[test]
fn old_payments_keep_their_blocks_receipts_and_proofs_after_the_agent_has_dropped_idle_headers() {
    let workspace = Workspace::new();
    let up = workspace.up(FLAGS);
    let (received, _) = send(&workspace, "7");
    let block_of = |message: &str| {
        let mut step = Value::Null;
        eventually(|| {
            step = workspace.attempt(&format!("status {message}")).1["timeline"][0].take();
            step["clock"] == "block"
        });
        step
    };
    let sent = ["first", "second", "third"].map(|key| {
        std::thread::sleep(Duration::from_millis(2500));
        let message = pay(&up, key, "frankfurt", "7");
        (block_of(&message), message)
    });
    drop(up);

    let _up = workspace.up("--load 200");
    eventually(|| workspace.metric("ledger/0/0", "ledger_height") > Some(600));
    workspace.run("nodes stop ledger/0/0");
    workspace.run("nodes start ledger/0/0");
    workspace.wait_for(&format!("status {received}"), "/receipt/start", 0);
    assert_proves(&workspace, &received, "delivered");
    for (block, message) in sent {
        assert_eq!(block_of(&message), block);
        assert_proves(&workspace, &message, "delivered");
    }
}

#[test]
fn the_faucet_opens_no_account_that_it_cannot_fund() {
    let workspace = Workspace::new();
    let up = workspace.up(&format!("{SMALL} --kinds reference,postgres"));
    let gateway = Gateway::of(&up);
    let applicant = json!({ "ledger": 0, "key": SigningKey::from_seed([7; 32]).verifying_key() });
    gateway.post("/v1/faucet/accounts", &applicant).refused(404, "not-found");
    // Account 0 signs each opening.
    let opener = || gateway.get("/v1/ledgers/0/accounts/0");
    eventually(|| opener().status == 200);
    assert_eq!(opener().ok()["next_nonce"], 0);
}
