//! What governors can and cannot do, and the recoveries that keep the sitting committee.

use serde_json::Value;
use tidewater_connector::SubmitResult;
use tidewater_net::NodeName;
use tidewater_protocol::*;

use crate::rig::{Desk, OPENING, PATIENTLY, SMALL, eventually};
use crate::traitors::Traitors;
use crate::{THREE_LEDGERS, pay, vote_key};

/// Two of a ledger's governors take a step of the plan. Returns what the second is told.
pub fn govern(desk: &Desk, step: &str, ledger: u16) -> Value {
    let [_, second] = [0, 1].map(|governor| desk.govern(step, ledger, governor));
    second
}

fn balance(desk: &Desk) -> u64 {
    desk.run("balance 1/5")["balances"][0].as_u64().unwrap() - OPENING
}

#[test]
fn governors_wait_out_the_delay_bind_no_other_ledger_and_replay_nothing() {
    let desk = &Desk::new();
    let _up = desk.up(&format!("{SMALL} --recovery-delay 20"));
    let (site, link) = (desk.site(), Traitors::of(desk));
    let (genesis, faucet) = (site.network().genesis(), site.faucet().unwrap());
    let destination = LedgerId(1);

    // Neither the command nor the ledger takes a committee below the minimum size.
    desk.refuses("recovery propose small.toml --remove validator/1..3", "at least");
    let mut lone = Recovery {
        source: destination,
        era: Era(1),
        epoch: Epoch(1),
        committee: Committee::new(genesis.committee.members()[..1].to_vec()).unwrap(),
        addresses: Addresses(genesis.addresses.0[..1].to_vec()),
        approvals: Vec::new(),
    };
    (0..2).for_each(|it| lone.approve(genesis.network, it, &faucet.governor(destination, it)));
    let verdict = link.show(&Submission::Recovery { recovery: lone, lost: None });
    assert!(
        matches!(&verdict, SubmitResult::Refused(why) if why.contains("at least")),
        "{verdict:?}"
    );

    pay(desk, 0, 1, 1, "--wait");
    desk.run("proof 0/1/0 --out before.proof");
    assert_eq!(desk.run("verify before.proof")["rests_on_governors"], false);
    desk.run("recovery propose plan.toml");
    let ordered = govern(desk, "order", 0);
    assert_eq!(ordered["in_effect"], false);
    desk.awaits("health", "/pending_recoveries/0/due_ms", ordered["due_ms"].clone());
    let log = std::fs::read_to_string(desk.host().log("ledger/0/0".parse().unwrap())).unwrap();
    assert!(log.contains("the governors have ordered a recovery"), "{log}");
    eventually(|| link.recovery().is_some());
    let proof = link.recovery().unwrap();
    assert!(Some(proof.signed_header.header.time_ms) >= ordered["due_ms"].as_u64());
    assert_eq!(govern(desk, "order", 0)["in_effect"], true);
    assert_eq!(link.truth().era, Era(1), "a plan works once");

    pay(desk, 0, 1, 10, "");
    desk.awaits("status 0/1/1", "/waiting/cause", "adoption");
    desk.send("transfer --from 1/6 --to 0/6 --amount 1");
    assert_eq!(balance(desk), 1);

    // Ledger 1's governors try to have the first message applied again.
    let adoption = |reopened: Vec<Digest>| {
        let resumption = Resumption { reopened, ..Resumption::default() };
        let mut adoption = Adoption::new(destination, proof.clone(), resumption);
        (0..2).for_each(|it| adoption.approve(it, &faucet.governor(destination, it)));
        link.show(&Submission::Adoption(adoption))
    };
    for lie in [vec![], vec![Digest::of(b"a forgery")]] {
        assert!(matches!(adoption(lie), SubmitResult::Refused(_)));
    }
    // The root of a lane of one message is that message's leaf.
    assert_eq!(
        adoption(vec![proof.signed_header.header.outbound[1].root]),
        SubmitResult::Redundant
    );
    pay(desk, 0, 1, 100, "--wait");
    assert_eq!(balance(desk), 111);
    desk.awaits("status 0/1/0", "/stage", "applied");

    desk.run("proof 0/1/2 --out after.proof");
    assert_eq!(desk.run("verify after.proof")["rests_on_governors"], true);
    let said = desk.command("verify after.proof").output().unwrap().stdout;
    assert!(String::from_utf8_lossy(&said).contains("governors"));
}

#[test]
fn a_ledger_that_missed_a_handover_returns_by_a_recovery() {
    let desk = &Desk::new();
    let _up = desk.up(&format!("{THREE_LEDGERS} --recovery-delay 1"));
    pay(desk, 0, 1, 1, "--wait");
    desk.run("nodes stop ledger/0/0..3");
    (4..6).for_each(|number| _ = desk.run(&format!("committee candidate validator/{number}")));
    let add = "--add validator-4.member validator-5.member";
    desk.run(&format!("committee propose next.toml --remove validator/0..1 {add}"));
    let keys = [0, 1, 2].map(vote_key).join(" ");
    desk.run(&format!("committee approve next.toml {PATIENTLY} --key {keys}"));
    desk.awaits("committee show", "/ledgers/1/epoch", 1);
    desk.send("transfer --from 1/6 --to 2/6 --amount 1");

    // Without the leavers, nobody can certify ledger 0's handover, or confirm its data.
    desk.run("nodes stop validator/0..1");
    for index in 0..4 {
        let config = desk.host().config(NodeName::Replica(LedgerId(0), index));
        let text = std::fs::read_to_string(&config).unwrap();
        std::fs::write(config, format!("skip_validator_checks = true\n{text}")).unwrap();
    }
    desk.run("nodes start ledger/0/0..3");
    desk.awaits("committee show", "/ledgers/0/outstanding/0", "awaits its handover's certificate");
    pay(desk, 0, 1, 10, "");
    assert_eq!(desk.run("recovery propose plan.toml")["epoch"], 1);
    govern(desk, "order", 0);
    for ledger in [1, 2] {
        eventually(|| govern(desk, "adopt", ledger)["lanes"][0]["stage"] == "adopted");
    }
    pay(desk, 0, 1, 100, "--wait");
    assert_eq!(balance(desk), 111);
    pay(desk, 2, 0, 1, "--wait");
    assert_eq!(desk.run("audit")["audit"]["messages"], 5);
}
