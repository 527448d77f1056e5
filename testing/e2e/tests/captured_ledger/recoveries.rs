//! A captured ledger's governors join in the recovery of an honest ledger.

use crate::driver::{LONG_TIMEOUT, Workspace, eventually};

/// Two of a ledger's governors run a `recovery` command.
fn govern(workspace: &Workspace, ledger: u16, line: &str) -> [(bool, serde_json::Value); 2] {
    [0, 1].map(|governor| {
        let key = format!(".tidewater/faucet/governor-{ledger}-{governor}.key");
        workspace.attempt(&format!("recovery {line} --key {key} {LONG_TIMEOUT}"))
    })
}

#[test]
fn governors_adopt_only_the_ledgers_that_they_name_and_no_other_can_keep_them_from_it() {
    let workspace = &Workspace::new();
    let _up =
        workspace.up("--ledgers 3 --validators 4 --relayers 1 --accounts 300 --recovery-delay 0");
    workspace.run("recovery propose plan.toml");
    // The plan's committee is public, so ledger 0 can begin an era with the same.
    std::fs::copy(workspace.path("plan.toml"), workspace.path("copy.toml")).unwrap();
    assert!(
        govern(workspace, 0, "order copy.toml")[1].0
            && govern(workspace, 1, "order plan.toml")[1].0
    );
    workspace.wait_for("lanes", "/lanes/1/unadopted_era", 1);
    workspace.wait_for("lanes", "/lanes/3/unadopted_era", 1);

    let unnamed = "recovery adopt plan.toml --key .tidewater/faucet/governor-2-0.key";
    assert!(!workspace.command(unnamed).output().unwrap().status.success());
    eventually(|| govern(workspace, 2, "adopt plan.toml --from 1")[1].1["in_effect"] == true);
    workspace.send("transfer --from 1/5 --to 2/5 --amount 0.01");
    assert_eq!(workspace.run("lanes")["lanes"][1]["unadopted_era"], 1);

    workspace.run("nodes stop ledger/0/0..3");
    assert_eq!(workspace.run("recovery examine 2 --from 1")["lanes"][0]["applied"], 1);
}
