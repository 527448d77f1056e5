//! One ledger's governors seat a committee that is on nobody's chain.

use std::net::TcpListener;
use std::time::Duration;

use serde_json::Value;
use tidewater_byzantine::forged_handover::{attacker_committee, attacker_key};
use tidewater_protocol::*;

use crate::driver::{OPENING_BALANCE, SMALL, Workspace, eur, eventually};
use crate::governors::govern;
use crate::stolen_keys::StolenKeys;
use crate::{THREE_LEDGERS, pay, vote_key};

const HANDOVERS: u64 = 24;

#[test]
fn an_off_chain_committee_is_never_dialled_or_followed_and_its_ledger_is_served_again_when_it_is_gone()
 {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --recovery-delay 0"));
    let (dir, source) = (workspace.network_dir(), LedgerId(0));
    let (committee, listener) = (
        attacker_committee(&dir.network().genesis().committee, 7).unwrap(),
        TcpListener::bind("127.0.0.1:0").unwrap(),
    );
    let endpoint = listener.local_addr().unwrap().to_string();
    let addresses = Addresses::new(
        (0..7).map(|number| Address { number, endpoint: endpoint.clone() }).collect(),
    );
    let attacker =
        StolenKeys::new(workspace, committee.clone(), (0..5).map(attacker_key).collect());

    let (era, epoch) = (Era(1), Epoch(1));
    let mut recovery = Recovery::new(source, era, epoch, committee, addresses.clone());
    for index in 0..2 {
        recovery.approve(dir.network().id(), index, &dir.faucet().unwrap().governor(source, index));
    }
    eventually(|| {
        attacker.submit(Submission::Recovery { recovery: recovery.clone(), lost: None });
        attacker.progress(0).is_some_and(|it| it.epoch == 1)
    });
    for epoch in (1..=HANDOVERS).map(Epoch) {
        let last = attacker.end_epoch(epoch, &addresses);
        attacker.submit(Submission::Handover(attacker.certify(&last)));
    }
    pay(workspace, 0, 1, 1, "");
    pay(workspace, 2, 0, 1, "--wait");
    // Longer than anybody waits before it reads a source again.
    std::thread::sleep(Duration::from_secs(3));

    for validator in 0..4 {
        assert_eq!(attacker.progress(validator).unwrap().epoch, 1, "validator/{validator}");
    }
    let is_silent = |it: &Value| it["ledgers"][0]["outstanding"][0] == "does not answer";
    assert_eq!(workspace.definite("committee show", is_silent)["ledgers"][0]["epoch"], 1);
    assert_eq!(workspace.definite("health", |_| false)["epoch"], 0);
    let status = workspace.definite("status 0/1/0", |it| it["stage"] == "unknown");
    assert_eq!(status["waiting"]["cause"], "adoption", "{status:#}");
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err(), "somebody dialled a puppet");

    workspace.assert_fails("recovery propose plan.toml", "which this folder does not know");
    workspace.run("recovery propose plan.toml --override");
    govern(workspace, "order --override", 0);
    eventually(|| govern(workspace, "adopt", 1)["lanes"][0]["stage"] == "adopted");
    workspace.wait_for("balance 1/5", "/balances/EUR", eur(OPENING_BALANCE + 1));
}

#[test]
fn a_relayer_delivers_under_a_recoverys_committee_only_once_its_operator_has_adopted_it() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{SMALL} --recovery-delay 0"));
    workspace.run("committee candidate validator/4");
    workspace.run("recovery propose plan.toml --add validator-4.member --remove validator/0");
    workspace.run("nodes stop relayer/0");
    workspace
        .run(&format!("recovery trust plan.toml --key {}", [1, 2, 3, 4].map(vote_key).join(" ")));
    let anchor = workspace
        .host()
        .folder()
        .join(format!("network-{:.16}.anchor", workspace.network_dir().network().id()));
    std::fs::rename(&anchor, workspace.path("anchor")).unwrap();
    workspace.run("nodes start relayer/0");

    govern(workspace, "order", 0);
    eventually(|| govern(workspace, "adopt", 1)["lanes"][0]["stage"] == "adopted");
    pay(workspace, 0, 1, 1, "");
    workspace.wait_for("status 0/1/0", "/waiting/cause", "relayer");
    assert_eq!(workspace.run("balance 1/5")["balances"]["EUR"], eur(OPENING_BALANCE));

    std::fs::rename(workspace.path("anchor"), &anchor).unwrap();
    workspace.wait_for("balance 1/5", "/balances/EUR", eur(OPENING_BALANCE + 1));
}
