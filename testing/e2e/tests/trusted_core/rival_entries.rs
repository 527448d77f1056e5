//! A guilty quorum that gives two ledgers different entries under the same ids.

use std::process::Command;

use tidewater_net::LedgerEntry;
use tidewater_postgres::{Login, ServerPrograms};
use tidewater_protocol::{AssetInfo, LedgerId, testing::ledger_info};

use crate::driver::{LONG_TIMEOUT, OPENING_BALANCE, SMALL, Workspace, eur, eventually};
use crate::forger::Forger;
use crate::{lane, pay, vote_key};

/// Follows the runbook on both ledgers. London's entries keep their ids.
fn recover(workspace: &Workspace) {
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
}

#[test]
fn the_runbook_mends_ledgers_that_were_given_different_entries() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{SMALL} --recovery-delay 0"));
    workspace.run("nodes stop relayer/0");
    pay(workspace, 0, 1, 5, "");

    let forger = Forger::of(workspace);
    let asset = |name: &str| AssetInfo { name: name.into(), home: Some(LedgerId(1)), decimals: 2 };
    let ledger =
        |keys| LedgerEntry::new(&ledger_info(LedgerId(keys)), vec!["127.0.0.1:1".into(); 4]);
    forger.show(0, &forger.decide(&[ledger(3)], &[asset("one")]));
    forger.show(1, &forger.decide(&[ledger(4)], &[asset("two"), asset("one")]));
    workspace.run("nodes start relayer/0");
    recover(workspace);

    eventually(|| lane(workspace, 0, 1)["applied"] == 1);
    pay(workspace, 1, 0, 5, "--wait");
    // Frankfurt's accounts opened with "two", which must not pass for "one".
    assert_eq!(workspace.run("balance 1/0")["balances"]["one"], "0.00");
    assert_eq!(workspace.run("balance 1/0")["balances"]["two"], eur(OPENING_BALANCE));
}

#[test]
fn a_databases_balances_stay_with_their_asset_when_another_takes_its_name() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{SMALL} --recovery-delay 0 --kinds reference,postgres"));
    let database = workspace.host().database(LedgerId(1)).unwrap();
    let sql = |login, statement: &str| {
        let mut psql = Command::new(ServerPrograms::find().unwrap().path("psql"));
        let output = psql.args(["-XAt", &database.url(login), "-c", statement]).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim_end().to_owned()
    };
    let tins = "select name, decimals from tidewater.assets where name ~ 'TIN' order by name";
    workspace.run("nodes stop relayer/0");
    let forger = Forger::of(workspace);
    for (ledger, decimals) in [(0, 3), (1, 2)] {
        let tin = AssetInfo { name: "TIN".into(), home: Some(LedgerId(ledger)), decimals };
        forger.show(ledger.into(), &forger.decide(&[], &[tin]));
    }
    eventually(|| sql(Login::App, tins) == "TIN|2");
    sql(Login::Owner, "select ledger.deposit('{5}', 'TIN', 10)");
    workspace.run("nodes start relayer/0");
    recover(workspace);

    eventually(|| sql(Login::App, tins) != "TIN|2");
    assert_eq!(sql(Login::App, tins), "TIN|2\nTIN#2|3");
    workspace.run("nodes stop ledger/1/0");
    workspace.run("nodes start ledger/1/0");
    for (lane, ledger) in [("1/0", 0), ("0/1", 1)] {
        let key = format!("--key .tidewater/faucet/governor-{ledger}");
        let cap = format!("--asset TIN-2 --cap 10 {key}-0.key {key}-1.key {LONG_TIMEOUT}");
        workspace.run(&format!("limits set {lane} {cap}"));
    }
    // This payment follows the announcement of london's cap.
    pay(workspace, 0, 1, 5, "--wait");
    sql(Login::App, "select ledger.pay('out', '5', 'london', '5', 'TIN', 7)");
    eventually(|| workspace.run("balance 0/5")["balances"]["TIN-2"] == "7.00");
    let back = "send transfer --from 0/5 --to 1/5 --asset TIN-2 --amount 2 --wait";
    workspace.run(&format!("{back} {LONG_TIMEOUT}"));
    let held = "select asset, balance from ledger.balances where account = '5' and asset ~ 'TIN'";
    assert_eq!(sql(Login::App, held), "TIN|5.00");
}
