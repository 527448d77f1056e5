//! Two of ledger 0's four replicas are rolled back, and finalize a second history with the fourth.

use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_connector::pb::{ValidatorStatusRequest, validator_client::ValidatorClient};
use tidewater_net::Dialer;
use tidewater_postgres::Login;
use tidewater_protocol::LedgerId;

use crate::colluding_validators::ColludingValidators;
use crate::cut::Cut;
use crate::driver::{OPENING_BALANCE, Workspace, eventually, signal};
use crate::governors::govern;
use crate::{THREE_LEDGERS, each, pay};

const TWINS: [&str; 2] = ["ledger/0/0", "ledger/0/1"];

/// A snapshot of a whole disk keeps inodes and birth times. So do hard links to the seals.
const SNAPSHOT: &str = r#"cp -a "$0" "$0.aside"; ln -f "$0"/engine/seal-? "$0.aside/engine""#;
const ROLL_BACK: &str = r#"mv "$0" "$0.newer"; mv "$0.aside" "$0"
    mv "$0"/engine/* "$0.newer/engine"; rmdir "$0/engine"; mv "$0.newer/engine" "$0"
    rm "$0/../../keys/${0##*/}".*votes-mark"#;

/// Runs a script on each twin's data folder.
fn on_disks(workspace: &Workspace, script: &str) {
    for twin in TWINS {
        let disk = workspace.host().data(twin.parse().unwrap());
        assert!(Command::new("sh").args(["-ec", script]).arg(disk).status().unwrap().success());
    }
}

/// Forks ledger 0, and returns the last height of the first branch. Only the nodes whose names
/// begin with one of `roles` see both branches. They are paused while the second branch outgrows
/// the first, so that no two lane heads that they see conflict without a proof.
fn fork(workspace: &Workspace, roles: &[&str], others: &str) -> u64 {
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop ledger/0/0..3");
    on_disks(workspace, SNAPSHOT);
    workspace.run("nodes start ledger/0/0..2");
    pay(workspace, 0, 1, 10, "--wait");
    let colluders = ColludingValidators::of(workspace);
    let first = colluders.truth();

    workspace.run(&format!("nodes stop {others} ledger/0/0..2"));
    // The ledger may have made another checkpoint before it stopped.
    let last = signed_heights(workspace).into_iter().flatten().fold(first.height.0, u64::max);
    let nodes = workspace.run("nodes")["nodes"].as_array().unwrap().clone();
    let witnesses = nodes
        .iter()
        .filter(|node| roles.iter().any(|it| node["name"].as_str().unwrap().starts_with(it)));
    let witnesses = Vec::from_iter(witnesses.map(|node| node["pid"].as_u64().unwrap()));
    witnesses.iter().for_each(|&pid| signal(pid, Signal::STOP));
    on_disks(workspace, ROLL_BACK);
    // Honest replicas would learn from the validators that their disks are old.
    for config in TWINS.map(|twin| workspace.host().config(twin.parse().unwrap())) {
        let text = std::fs::read_to_string(&config).unwrap();
        std::fs::write(config, format!("skip_validator_checks = true\n{text}")).unwrap();
    }
    workspace.run("nodes start ledger/0/0..1 ledger/0/3");
    for _ in 0..first.height.0 + 4 {
        pay(workspace, 0, 1, 100, "");
    }
    witnesses.iter().for_each(|&pid| signal(pid, Signal::CONT));
    last
}

/// By validator, the greatest height of ledger 0 that it has signed, if it answers.
fn signed_heights(workspace: &Workspace) -> Vec<Option<u64>> {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let signed = |validator: &tidewater_net::ValidatorEntry| {
        let mut client = ValidatorClient::new(Dialer::anonymous().channel(&validator.contact()));
        let status = runtime.block_on(client.status(ValidatorStatusRequest::default()));
        Some(status.ok()?.get_ref().sources[0].signed)
    };
    workspace.network_dir().network().file().validators.iter().map(signed).collect()
}

fn await_evidence(workspace: &Workspace) {
    workspace.wait_for("evidence list", "/evidence/0/held_by", json!([0, 1, 2]));
}

fn assert_names_the_twins(charge: &Value) {
    assert_eq!(charge["kind"], "two finality proofs");
    assert_eq!(each(&charge["replicas"], "name"), TWINS);
    assert_eq!((&charge["validators"], &charge["freezes"]), (&json!([]), &json!(true)));
}

#[test]
fn a_relayer_proves_a_forked_ledger_against_its_replicas_and_no_validator() {
    let workspace = &Workspace::new();
    let up = workspace.up(THREE_LEDGERS);
    let _cut = Cut::of(workspace, "");
    fork(workspace, &["relayer"], "validator/0..3");
    await_evidence(workspace);
    let listed = workspace.run("evidence list")["evidence"][0].clone();
    assert_names_the_twins(&listed);
    assert_eq!(listed["effect"], "freezes");
    (0..2).for_each(|lane| workspace.wait_for("lanes", &format!("/lanes/{lane}/frozen"), true));
    workspace
        .run(&format!("evidence export {} --out fork.evidence", listed["id"].as_str().unwrap()));

    drop(up);
    let verified = workspace.run("evidence verify fork.evidence --network .tidewater/network.toml");
    assert_names_the_twins(&verified["evidence"][0]);

    // The replica that holds the first branch starts afresh, as its operator would have it.
    let host = workspace.host();
    std::fs::remove_dir_all(host.data("ledger/0/2".parse().unwrap())).unwrap();
    let _up = workspace.up("");
    workspace.wait_for("evidence list", "/evidence/0", listed);
    pay(workspace, 2, 1, 1, "--wait");
}

#[test]
fn validators_sign_nothing_on_a_forked_ledgers_second_branch_and_a_relayer_that_returns_freezes_it()
{
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let _cut = Cut::of(workspace, "");
    let last_of_first_branch = fork(workspace, &["validator"], "relayer/0");
    workspace.run("nodes start relayer/0");
    pay(workspace, 2, 1, 1, "--wait");
    (0..2).for_each(|lane| workspace.wait_for("lanes", &format!("/lanes/{lane}/frozen"), true));
    for (validator, signed) in signed_heights(workspace).into_iter().enumerate() {
        assert!(signed.unwrap() <= last_of_first_branch, "validator/{validator}: {signed:?}");
    }
    let lanes = workspace.definite("lanes", |it| it["lanes"][0]["applied"].is_null());
    assert_eq!(lanes["lanes"][0]["applied"], 2);
    let evidence = workspace.run("evidence list")["evidence"].clone();
    assert!(each(&evidence, "validators").iter().all(|named| **named == json!([])), "{evidence}");
}

/// The delay is a day, so only the evidence can explain that the recovery takes effect.
#[test]
fn a_forked_ledger_goes_on_in_a_new_era_with_the_same_committee() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let _cut = Cut::of(workspace, "");
    fork(workspace, &["validator", "relayer"], "");
    await_evidence(workspace);
    // Each branch has a payment 0/1/1, and ledger 1 has applied the first branch's.
    for question in ["status 0/1/1", "proof 0/1/1"] {
        eventually(|| workspace.attempt(question).1.to_string().contains("cannot tell which"));
    }
    assert_eq!(workspace.run("recovery propose plan.toml")["epoch"], 0);
    assert_eq!(govern(workspace, "order", 0)["in_effect"], true);
    let adopted = govern(workspace, "adopt", 1);
    assert_eq!(
        adopted["lanes"][0]["report"]["worth"]["EUR"],
        json!({ "forged": "0.10", "displaced": "1.00" })
    );
    govern(workspace, "adopt", 2);

    pay(workspace, 0, 1, 7, "--wait");
    let amount = |account| crate::driver::cents(&workspace.run(&format!("balance {account}")));
    // Every payment of the surviving branch has arrived once, and that of the other is not undone.
    assert_eq!(amount("1/5") - OPENING_BALANCE, OPENING_BALANCE - amount("0/5") + 10);
    pay(workspace, 0, 2, 1, "--wait");
    let evidence = workspace.run("evidence list")["evidence"].clone();
    assert!(each(&evidence, "effect").iter().all(|effect| **effect == "recovered"), "{evidence}");
    assert!(each(&evidence, "validators").iter().all(|named| **named == json!([])), "{evidence}");
}

#[test]
fn a_database_gives_no_two_payments_of_a_forked_ledger_one_id() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --kinds reference,postgres"));
    fork(workspace, &["validator", "relayer"], "");
    await_evidence(workspace);
    workspace.run("recovery propose plan.toml");
    govern(workspace, "order", 0);
    govern(workspace, "adopt", 1);
    pay(workspace, 0, 1, 7, "--wait");

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let database = workspace.host().database(LedgerId(1)).unwrap();
    let client = runtime.block_on(database.connect(Login::App)).unwrap();
    let count = |query: &str| runtime.block_on(client.query(query, &[])).unwrap().len();
    eventually(|| count("select from tidewater.received where amount = 0.07") == 1);
    let sharing = |id| format!("select from tidewater.received group by {id} having count(*) > 1");
    assert_eq!(count(&sharing("source, sequence")), 1, "the recovery has reused no number");
    assert_eq!(count(&sharing("source, sequence, era")), 0);
}
