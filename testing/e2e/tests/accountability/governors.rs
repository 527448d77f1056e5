//! What governors can and cannot do, and the recoveries that keep the sitting committee.

use serde_json::Value;
use tidewater_connector::SubmitResult;
use tidewater_net::NodeName;
use tidewater_protocol::*;

use crate::colluding_validators::ColludingValidators;
use crate::driver::{LONG_TIMEOUT, OPENING_BALANCE, SMALL, Workspace, eventually};
use crate::{THREE_LEDGERS, pay, vote_key};

/// Two of a ledger's governors take a step of the plan. Returns what the second is told.
pub fn govern(workspace: &Workspace, step: &str, ledger: u16) -> Value {
    let [_, second] = [0, 1].map(|governor| workspace.govern(step, ledger, governor));
    second
}

fn balance(workspace: &Workspace) -> u64 {
    crate::driver::cents(&workspace.run("balance 1/5")) - OPENING_BALANCE
}

#[test]
fn governors_wait_out_the_delay_bind_no_other_ledger_and_replay_nothing() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{SMALL} --recovery-delay 20"));
    let (dir, link) = (workspace.network_dir(), ColludingValidators::of(workspace));
    let (genesis, faucet) = (dir.network().genesis(), dir.faucet().unwrap());
    let destination = LedgerId(1);

    // Neither the command nor the ledger takes a committee below the minimum size.
    workspace.assert_fails("recovery propose small.toml --remove validator/1..3", "at least");
    let mut lone = Recovery {
        revision: 0,
        jumped: Default::default(),
        source: destination,
        era: Era(1),
        epoch: Epoch(1),
        committee: genesis
            .committee
            .with_members(genesis.committee.members()[..1].to_vec())
            .unwrap(),
        addresses: Addresses::new(genesis.addresses.validators[..1].to_vec()),
        approvals: Vec::new(),
    };
    (0..2).for_each(|it| lone.approve(genesis.network, it, &faucet.governor(destination, it)));
    let verdict = link.show(&Submission::Recovery { recovery: lone, lost: None });
    assert!(
        matches!(&verdict, SubmitResult::Invalid(why) if why.contains("at least")),
        "{verdict:?}"
    );

    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("proof 0/1/0 --out before.proof");
    assert_eq!(workspace.run("verify before.proof")["rests_on_governors"], false);
    workspace.run("recovery propose plan.toml");
    let ordered = govern(workspace, "order", 0);
    assert_eq!(ordered["in_effect"], false);
    workspace.wait_for("health", "/pending_recoveries/0/due_ms", ordered["due_ms"].clone());
    let log = std::fs::read_to_string(workspace.host().log("ledger/0/0".parse().unwrap())).unwrap();
    assert!(log.contains("the governors have ordered a recovery"), "{log}");
    eventually(|| link.recovery().is_some());
    let proof = link.recovery().unwrap();
    assert!(Some(proof.signed_header.header.time_ms) >= ordered["due_ms"].as_u64());
    assert_eq!(govern(workspace, "order", 0)["in_effect"], true);
    assert_eq!(link.truth().era, Era(1), "a plan works once");

    pay(workspace, 0, 1, 10, "");
    workspace.wait_for("status 0/1/1@1", "/waiting/cause", "adoption");
    workspace.send("transfer --from 1/6 --to 0/6 --amount 0.01");
    assert_eq!(balance(workspace), 1);

    // Ledger 1's governors try to have the first message applied again.
    let adoption = |reopened: Vec<Digest>| {
        let resumption = Resumption { reopened, ..Resumption::default() };
        let mut adoption = Adoption::new(destination, proof.clone(), resumption);
        (0..2).for_each(|it| adoption.approve(it, &faucet.governor(destination, it)));
        link.show(&Submission::Adoption(adoption))
    };
    for lie in [vec![], vec![Digest::of(b"a forgery")]] {
        assert!(matches!(adoption(lie), SubmitResult::Undecided(_)));
    }
    // The root of a lane of one message is that message's leaf.
    let leaf = proof.signed_header.header.outbound[1].root;
    assert_eq!(adoption(vec![leaf]), SubmitResult::Redundant);
    pay(workspace, 0, 1, 100, "--wait");
    assert_eq!(balance(workspace), 111);
    // They have declared that number to be of an abandoned branch, so only its digest names the payment.
    let with_digest = format!("status 0/1/0~{}", &leaf.to_string()[..16]);
    workspace.wait_for(&with_digest, "/stage", "applied");
    workspace.assert_fails("status 0/1/0", "cannot tell which message");

    workspace.run("proof 0/1/2@1 --out after.proof");
    assert_eq!(workspace.run("verify after.proof")["rests_on_governors"], true);
    let said = workspace.command("verify after.proof").output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&said).contains("governors"));
}

#[test]
fn a_ledger_that_missed_a_handover_returns_by_a_recovery() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --recovery-delay 1"));
    pay(workspace, 0, 1, 1, "--wait");
    workspace.run("nodes stop ledger/0/0..3");
    (4..6).for_each(|number| _ = workspace.run(&format!("committee candidate validator/{number}")));
    let add = "--add validator-4.member validator-5.member";
    workspace.run(&format!("committee propose next.toml --remove validator/0..1 {add}"));
    let keys = [0, 1, 2].map(vote_key).join(" ");
    workspace.run(&format!("committee approve next.toml {LONG_TIMEOUT} --key {keys}"));
    workspace.wait_for("committee show", "/ledgers/1/epoch", 1);
    workspace.send("transfer --from 1/6 --to 2/6 --amount 0.01");

    // Without the leavers, nobody can certify ledger 0's handover, or confirm its data.
    workspace.run("nodes stop validator/0..1");
    for index in 0..4 {
        let config = workspace.host().config(NodeName::Replica(LedgerId(0), index));
        let text = std::fs::read_to_string(&config).unwrap();
        std::fs::write(config, format!("skip_validator_checks = true\n{text}")).unwrap();
    }
    workspace.run("nodes start ledger/0/0..3");
    workspace.wait_for(
        "committee show",
        "/ledgers/0/outstanding/0",
        "awaits its handover's certificate",
    );
    pay(workspace, 0, 1, 10, "");
    assert_eq!(workspace.run("recovery propose plan.toml")["epoch"], 1);
    govern(workspace, "order", 0);
    for ledger in [1, 2] {
        eventually(|| govern(workspace, "adopt", ledger)["lanes"][0]["stage"] == "adopted");
    }
    pay(workspace, 0, 1, 100, "--wait");
    assert_eq!(balance(workspace), 111);
    pay(workspace, 2, 0, 1, "--wait");
    assert_eq!(workspace.run("audit")["audit"]["messages"], 5);
}
