//! Ledgers join and assets are added on a running network, through the operators' commands.
#![allow(clippy::unwrap_used)]

#[allow(dead_code, reason = "only its requests are needed here")]
#[path = "http/client.rs"]
mod client;
mod driver;

use client::Gateway;
use driver::{LONG_TIMEOUT, Workspace, eventually, play};
use serde_json::Value;

const NETWORK: &str = "--ledgers 2 --validators 4 --relayers 1 --accounts 200";
/// An asset of genesis, and one that the newcomer brings. Neither has decimals.
const YEN: &str = "JPY";
const MILES: &str = "MILES";

fn vote_key(number: u16) -> String {
    format!(".tidewater/hosts/local/keys/validator-{number}.vote.key")
}

/// Proposes a change, and has validators 1 to 3 approve it.
fn decide(workspace: &Workspace, file: &str, change: &str) -> Value {
    workspace.run(&format!("committee propose {file} {change}"));
    let keys = [1, 2, 3].map(vote_key).join(" ");
    let result = workspace.run(&format!("committee approve {file} {LONG_TIMEOUT} --key {keys}"));
    assert_eq!(result["in_effect"], true);
    result
}

fn admit_madrid(workspace: &Workspace) -> Value {
    decide(workspace, "join.toml", "--add-ledger madrid.ledger --add-asset MILES:madrid:0")
}

/// The governors of `ledger` give an order about its lane from `source`, once that lane exists.
fn order(workspace: &Workspace, source: u16, ledger: u16, verb: &str, flags: &str) {
    let key = |index| format!("--key .tidewater/faucet/governor-{ledger}-{index}.key");
    let line = format!("limits {verb} {source}/{ledger} {flags} {} {}", key(0), key(1));
    workspace.wait_for(&line, "/in_effect", true);
}

/// Opens both lanes between two ledgers, for yen and miles.
fn open_lanes(workspace: &Workspace, one: u16, other: u16) {
    for (source, ledger) in [(one, other), (other, one)] {
        for asset in [YEN, MILES] {
            order(workspace, source, ledger, "set", &format!("--asset {asset} --cap 1000000"));
        }
        order(workspace, source, ledger, "resume", "");
    }
}

/// Pays between the accounts 99 of two ledgers, and returns the message's id. The source does not
/// send until it has heard of the cap, and a transfer that fails there has no effect.
fn pay(workspace: &Workspace, from: u16, to: u16, asset: &str, amount: u64) -> String {
    let line =
        format!("send transfer --from {from}/99 --to {to}/99 --asset {asset} --amount {amount}");
    let mut sent = Value::Null;
    eventually(|| {
        sent = workspace.attempt(&format!("{line} --wait {LONG_TIMEOUT}")).1;
        !sent["error"].as_str().is_some_and(|why| why.contains("cap"))
    });
    assert_eq!(sent["stage"], "applied", "{sent:#}");
    sent["message"].as_str().unwrap().into()
}

fn balance(workspace: &Workspace, ledger: u16, asset: &str) -> Value {
    workspace.run(&format!("balance {ledger}/99"))["balances"][asset].clone()
}

#[test]
fn a_ledger_and_an_asset_are_added_under_load_and_all_proofs_verify_from_the_original_file() {
    let workspace = &Workspace::new();
    let up = workspace.up(&format!("{NETWORK} --load 100"));
    std::fs::copy(workspace.path(".tidewater/network.toml"), workspace.path("original.toml"))
        .unwrap();
    let founders = workspace.host().pids().unwrap();
    let early = workspace.send("notice --from 0/99 --to 1/99 --text early")["message"].clone();
    workspace.run(&format!("proof {} --out early.proof", early.as_str().unwrap()));

    workspace.run("ledger candidate madrid --accounts 100");
    workspace.assert_fails("committee propose bad.toml --add-asset EUR:0:2", "EUR");
    let added = &admit_madrid(workspace)["added"];
    assert_eq!(added["ledgers"][0]["ledger"]["name"], "madrid");
    assert_eq!(added["assets"][0]["home"], 2);
    workspace.wait_for("committee show", "/ledgers/2/epoch", 1);
    workspace.wait_for("committee show", "/settled", true);
    let (is_sent, _) =
        workspace.attempt("send transfer --from 0/99 --to 2/99 --asset JPY --amount 1");
    assert!(!is_sent, "a transfer was accepted before the governors set a cap");

    open_lanes(workspace, 0, 2);
    let inward = pay(workspace, 0, 2, YEN, 500);
    let outward = pay(workspace, 2, 0, YEN, 200);
    pay(workspace, 2, 0, MILES, 70);
    pay(workspace, 0, 2, MILES, 30);
    assert_eq!([balance(workspace, 2, YEN), balance(workspace, 0, MILES)], ["300", "40"]);

    workspace.run(&format!("proof {inward} --out inward.proof"));
    workspace.run(&format!("proof {outward} --out outward.proof"));
    for (message, file) in [(&inward, "inward-source"), (&outward, "outward-source")] {
        let line = format!("proof {message} --from-source --out {file}.proof");
        workspace.wait_for(&line, "/outcome", "applied, and delivered on its source's word");
    }
    workspace.run(&format!("proof {outward} --aggregate --out aggregate.proof"));
    eventually(|| Gateway::of(&up).send("GET /v1/ledgers/2/accounts/99", "", "").status == 200);
    let pids = workspace.host().pids().unwrap();
    assert!(founders.iter().all(|(name, pid)| pids[name] == *pid), "a node restarted");

    drop(up);
    std::fs::remove_dir_all(workspace.path(".tidewater")).unwrap();
    for proof in ["early", "inward", "outward"] {
        workspace.run(&format!("verify {proof}.proof --network original.toml"));
    }
    for proof in ["inward-source", "outward-source"] {
        let line = format!("verify {proof}.proof --network original.toml");
        assert!(!workspace.attempt(&line).0);
        workspace.run(&format!("{line} --accept source-says-delivered"));
    }
    workspace.run("verify aggregate.proof --accept sent --network original.toml");
}

#[test]
fn a_ledger_that_slept_through_a_join_catches_up_and_every_node_finds_the_newcomer_after_a_restart()
{
    let workspace = &Workspace::new();
    let up = workspace.up(NETWORK);
    workspace.run("nodes stop ledger/1/0..3");
    workspace.run("ledger candidate madrid --accounts 100");
    admit_madrid(workspace);
    open_lanes(workspace, 0, 2);
    pay(workspace, 0, 2, YEN, 500);

    // The new validator starts with the original network file, and a quorum needs it.
    workspace.run("committee candidate validator/4");
    decide(workspace, "next.toml", "--remove validator/0 --add validator-4.member");
    workspace.wait_for("committee show", "/ledgers/2/epoch", 2);
    workspace.run("nodes start ledger/1/0..3");
    workspace.wait_for("committee show", "/settled", true);
    eventually(|| !workspace.path(vote_key(0)).exists());

    drop(up);
    std::fs::remove_dir_all(workspace.host().data("ledger/2/0".parse().unwrap())).unwrap();
    let _up = workspace.up("");
    workspace.run("nodes stop validator/1");
    // A wiped replica votes only once the other three have decided a block without it (ledger-1).
    workspace.wait_for("health", "/ledgers/2/margin", 1);
    workspace.run("nodes stop ledger/2/1");
    open_lanes(workspace, 1, 2);
    pay(workspace, 2, 1, YEN, 200);
    pay(workspace, 1, 2, YEN, 50);
    assert_eq!(balance(workspace, 2, YEN), "350");
}

#[test]
fn a_newcomer_that_never_starts_holds_up_no_lane_no_later_change_and_no_erasure_past_the_deadline()
{
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{NETWORK} --handover-deadline 15"));
    workspace.run("ledger candidate madrid");
    workspace.run("nodes stop ledger/2/0..3");
    admit_madrid(workspace);
    workspace.wait_for("committee show", "/ledgers/2/outstanding/0", "does not answer");
    pay(workspace, 0, 1, YEN, 1);

    workspace.run("committee candidate validator/4");
    decide(workspace, "next.toml", "--remove validator/0 --add validator-4.member");
    for ledger in [0, 1] {
        workspace.wait_for("committee show", &format!("/ledgers/{ledger}/epoch"), 2);
    }
    eventually(|| !workspace.path(vote_key(0)).exists());
    workspace.run("nodes stop validator/1");
    pay(workspace, 1, 0, YEN, 1);
}

#[test]
fn a_recovery_that_replaces_the_committee_keeps_the_newcomer_and_its_proofs() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{NETWORK} --recovery-delay 1"));
    workspace.run("ledger candidate madrid --accounts 100");
    admit_madrid(workspace);
    open_lanes(workspace, 0, 2);
    pay(workspace, 2, 0, MILES, 70);

    workspace.run("committee candidate validator/4");
    workspace.run("recovery propose plan.toml --remove validator/0 --add validator-4.member");
    workspace
        .run(&format!("recovery trust plan.toml --key {}", [1, 2, 3, 4].map(vote_key).join(" ")));
    (0..2).for_each(|governor| drop(workspace.govern("order", 2, governor)));
    let adopt = |governor| {
        format!(
            "recovery adopt plan.toml --from 2 --key .tidewater/faucet/governor-0-{governor}.key"
        )
    };
    eventually(|| [0, 1].map(|it| workspace.attempt(&adopt(it)).1)[1]["in_effect"] == true);
    let later = pay(workspace, 2, 0, MILES, 5);
    workspace.run(&format!("proof {later} --out later.proof"));
    assert_eq!(workspace.run("verify later.proof")["era"], 1);
}

#[test]
fn a_captured_ledger_and_a_byzantine_validator_block_no_join() {
    let report = play(
        "network = { ledgers = 3, validators = 4, relayers = 1 }
        traffic.accounts = 300
        phase = [{ seconds = 30, rate = 50 }, { seconds = 3, rate = 100, from = [0, 2, 3], to = [0, 2, 3] }]
        fault = [
            { at = 0, do = 'capture', who = ['ledger/1'], behaviour = ['usurp', 'bloat'] },
            { at = 0, do = 'byzantine', who = ['validator/3'], behaviour = ['garbage'] },
            { at = 1, do = 'join' },
        ]",
    );
    assert!(report["faults"]["episodes"][2]["ended_us"].is_number(), "{report:#}");
}
