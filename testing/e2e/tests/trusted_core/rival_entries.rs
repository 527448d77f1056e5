//! A guilty quorum that gives two ledgers different entries under the same ids.

use tidewater_net::LedgerEntry;
use tidewater_protocol::{AssetInfo, LedgerId, testing::ledger_info};

use crate::driver::{LONG_TIMEOUT, SMALL, Workspace, eventually};
use crate::forger::Forger;
use crate::{lane, pay, vote_key};

#[test]
fn the_runbook_mends_ledgers_that_were_given_different_entries() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{SMALL} --recovery-delay 0"));
    workspace.run("nodes stop relayer/0");
    pay(workspace, 0, 1, 5, "");

    let forger = Forger::of(workspace);
    let asset = |name: &str| AssetInfo { name: name.into(), home: LedgerId(1), decimals: 2 };
    let ledger =
        |keys| LedgerEntry::new(&ledger_info(LedgerId(keys)), vec!["127.0.0.1:1".into(); 4]);
    forger.show(0, &forger.decide(&[ledger(3)], &[asset("one")]));
    forger.show(1, &forger.decide(&[ledger(4)], &[asset("two"), asset("one")]));
    workspace.run("nodes start relayer/0");

    (4..7).for_each(|it| drop(workspace.run(&format!("committee candidate validator/{it}"))));
    let newcomers = [4, 5, 6].map(|it| format!("validator-{it}.member")).join(" ");
    workspace.run(&format!(
        "recovery propose plan.toml --remove validator/0..2 --add {newcomers} --entries-of 0 1 --override"
    ));
    let keys = [3, 4, 5, 6].map(vote_key).join(" ");
    workspace.run(&format!("recovery trust plan.toml --key {keys}"));
    let govern = |verb: &str, ledger: u16| {
        let sign = |governor| {
            let key = format!(".tidewater/faucet/governor-{ledger}-{governor}.key");
            workspace.run(&format!("recovery {verb} --key {key} --override {LONG_TIMEOUT}"))
        };
        eventually(|| [0, 1].map(sign)[1]["in_effect"] == true);
    };
    [0, 1].into_iter().for_each(|ledger| govern("order plan.toml", ledger));
    govern("adopt plan.toml --from 1", 0);
    govern("adopt plan.toml --from 0", 1);

    eventually(|| lane(workspace, 0, 1)["applied"] == 1);
    pay(workspace, 1, 0, 5, "--wait");
    // Frankfurt's accounts opened with "two", which must not pass for "one".
    assert_eq!(workspace.run("balance 1/0")["balances"]["one"], "0.00");
}
