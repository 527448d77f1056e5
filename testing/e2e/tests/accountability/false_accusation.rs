//! Whoever holds ledger 0's replica keys signs a second header for a certified height, and accuses
//! the validators.

use serde_json::json;
use tidewater_net::keyfile;
use tidewater_protocol::{Evidence, Header, LedgerId, SignedHeader, Submission};

use crate::colluding_validators::ColludingValidators;
use crate::driver::Workspace;
use crate::{THREE_LEDGERS, await_freeze, each, pay, start_relayer_on_an_empty_disk};

#[test]
fn a_ledger_that_contradicts_a_true_certificate_freezes_itself_and_gets_no_validator_named() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let (attacker, genesis) =
        (ColludingValidators::of(workspace), workspace.network_dir().network().genesis().clone());
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop relayer/0");
    pay(workspace, 0, 1, 10, "");

    let certificate = attacker.trusted().into_iter().find(|it| it.checkpoint.source == LedgerId(0));
    let certificate = certificate.unwrap();
    let first = attacker.header_at(certificate.checkpoint.height);
    let header = Header { time_ms: first.header.time_ms + 1, ..first.header.clone() };
    let sign = |index| {
        let key =
            workspace.path(format!(".tidewater/hosts/local/keys/ledger-0-{index}.identity.key"));
        (index, header.sign(&keyfile::read_signing_key(&key).unwrap()))
    };
    let second = SignedHeader { revision: 0, signatures: (0..3).map(sign).collect(), header };
    let (dispute, _) =
        Evidence::find(&genesis, certificate, second.clone(), Some(&genesis.committee), &[])
            .unwrap();
    attacker.show(&Submission::Evidence(dispute));
    start_relayer_on_an_empty_disk(workspace);
    await_freeze(workspace, "dispute", "0/1/1", "a dispute");

    let (fork, _) = Evidence::find(&genesis, first, second, None, &[]).unwrap();
    attacker.show(&Submission::Evidence(fork));
    await_freeze(workspace, "fork", "0/1/1", "a fork of ledger london");
    workspace.wait_for("evidence list", "/evidence/1/held_by", json!([0, 1, 2]));
    let listed = workspace.run("evidence list")["evidence"].clone();
    assert!(each(&listed, "validators").iter().all(|named| **named == json!([])), "{listed:#}");
    workspace.run("recovery propose plan.toml");
    pay(workspace, 1, 2, 1, "--wait");
}
