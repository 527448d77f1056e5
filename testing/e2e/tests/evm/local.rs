//! `tidewater up --kinds evm`, and the commands on such a network.

use std::time::{Duration, Instant};

use crate::driver::{LONG_TIMEOUT, OPENING_BALANCE, SMALL, Workspace, cents, eventually, is_alive};

#[test]
fn a_halted_chain_holds_up_no_other_lane_and_no_committee_and_then_catches_up() {
    let workspace = Workspace::new();
    let _up = workspace
        .up("--kinds evm --ledgers 3 --replicas 1 --validators 4 --relayers 1 --accounts 30");
    workspace.run("nodes stop chain/0");
    let halted = Instant::now();
    let pay_the_chain =
        format!("send transfer --from frankfurt/0 --to london/1 --amount 1 {LONG_TIMEOUT}");
    workspace.run(&pay_the_chain);
    workspace.assert_fails("balance london/1", "no answer from the chain's node");
    for (epoch, leaver, newcomer) in [(1, 0, 4), (2, 4, 5)] {
        workspace.run(&format!("committee candidate validator/{newcomer}"));
        let seats = format!("--remove validator/{leaver} --add validator-{newcomer}.member");
        workspace.run(&format!("committee propose {epoch}.toml {seats}"));
        let keys =
            [1, 2, 3].map(|it| format!(".tidewater/hosts/local/keys/validator-{it}.vote.key"));
        workspace.run(&format!(
            "committee approve {epoch}.toml {LONG_TIMEOUT} --key {}",
            keys.join(" ")
        ));
        workspace.wait_for("committee show", "/ledgers/1/epoch", epoch);
    }
    workspace.send("transfer --from frankfurt/0 --to new-york/1 --amount 1");
    workspace.run(&pay_the_chain);

    // A halt shows once it has lasted 5 s beyond the chain's usual lag, here about one block.
    let lag_ms = workspace.attempt("health").1["ledgers"][0]["finality_lag_ms"].as_u64().unwrap();
    assert!(lag_ms < 5000, "the halt was taken for a usual lag of {lag_ms} ms");
    std::thread::sleep(Duration::from_millis(5000 + lag_ms).saturating_sub(halted.elapsed()));
    let (is_healthy, health) = workspace.attempt("health");
    assert!(!is_healthy && health["ledgers"][0]["live"] == false, "{health}");

    workspace.run("nodes start chain/0");
    workspace.wait_for("status frankfurt/london/1", "/acknowledged", true);
    assert_eq!(cents(&workspace.run("balance london/1")), OPENING_BALANCE + 200);
    workspace.send("transfer --from london/1 --to new-york/1 --amount 2");
}

#[test]
fn a_chain_resumes_after_a_stop_and_pays_once_for_each_nonce_but_is_refused_after_a_kill() {
    let workspace = Workspace::new();
    let up = workspace.up(&format!("{SMALL} --kinds evm --replicas 1"));
    let pay = "transfer --from london/0 --to frankfurt/1 --amount 1";
    let first = workspace.send(&format!("{pay} --nonce 0"));
    let mistyped = "0x13C7dAc84E6290F43dF14FD79607441954A26558";
    for (line, words) in [
        (format!("--from frankfurt/0 --to london/{mistyped} --amount 1"), "checksum is wrong"),
        ("--from frankfurt/0 --to london/100 --amount 1".into(), "0x and 40 hexadecimal digits"),
        (format!("--from london/{} --to frankfurt/1 --amount 1", mistyped.to_lowercase()), "--key"),
        ("--from london/0 --to frankfurt/1 --amount 90000000000".into(), "nothing was sent"),
        ("--from london/0 --to frankfurt/1 --amount 1 --nonce 5".into(), "next nonce is 1"),
        ("--from london/0 --to frankfurt/1 --amount 2 --nonce 0".into(), "is used"),
    ] {
        workspace.assert_fails(&format!("send transfer {line} {LONG_TIMEOUT}"), words);
    }
    drop(up);

    let mut up = workspace.up("");
    assert_eq!(workspace.send(&format!("{pay} --nonce 0"))["message"], first["message"]);
    assert_ne!(workspace.send(pay)["message"], first["message"]);
    workspace.send("transfer --from frankfurt/1 --to london/0 --amount 0.50");
    assert_eq!(cents(&workspace.run("balance london/0")), OPENING_BALANCE - 150);

    up.process.kill().unwrap();
    eventually(|| !up.pids().into_iter().any(is_alive));
    workspace.assert_fails("up", "was not saved");
}

#[test]
fn the_built_in_load_uses_both_lanes_of_a_chain() {
    let workspace = Workspace::new();
    let _up = workspace.up(&format!("{SMALL} --kinds evm --replicas 1 --load 20"));
    for lane in ["london/frankfurt", "frankfurt/london"] {
        workspace.wait_for(&format!("status {lane}/3"), "/stage", "applied");
    }
}
