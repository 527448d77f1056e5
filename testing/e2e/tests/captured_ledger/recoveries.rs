//! A captured ledger's governors join in the recovery of an honest ledger.

use crate::rig::{Desk, PATIENTLY, eventually};

/// Two of a ledger's governors run a `recovery` command.
fn govern(desk: &Desk, ledger: u16, line: &str) -> [(bool, serde_json::Value); 2] {
    [0, 1].map(|governor| {
        let key = format!(".tidewater/faucet/governor-{ledger}-{governor}.key");
        desk.attempt(&format!("recovery {line} --key {key} {PATIENTLY}"))
    })
}

#[test]
fn governors_adopt_only_the_ledgers_that_they_name_and_no_other_can_keep_them_from_it() {
    let desk = &Desk::new();
    let _up = desk.up("--ledgers 3 --validators 4 --relayers 1 --accounts 300 --recovery-delay 0");
    desk.run("recovery propose plan.toml");
    // The plan's committee is public, so ledger 0 can begin an era with the same.
    std::fs::copy(desk.path("plan.toml"), desk.path("copy.toml")).unwrap();
    assert!(govern(desk, 0, "order copy.toml")[1].0 && govern(desk, 1, "order plan.toml")[1].0);
    desk.awaits("lanes", "/lanes/1/unadopted_era", 1);
    desk.awaits("lanes", "/lanes/3/unadopted_era", 1);

    let unnamed = "recovery adopt plan.toml --key .tidewater/faucet/governor-2-0.key";
    assert!(!desk.command(unnamed).output().unwrap().status.success());
    eventually(|| govern(desk, 2, "adopt plan.toml --from 1")[1].1["in_effect"] == true);
    desk.send("transfer --from 1/5 --to 2/5 --amount 1");
    assert_eq!(desk.run("lanes")["lanes"][1]["unadopted_era"], 1);

    desk.run("nodes stop ledger/0/0..3");
    assert_eq!(desk.run("recovery examine 2 --from 1")["lanes"][0]["applied"], 1);
}
