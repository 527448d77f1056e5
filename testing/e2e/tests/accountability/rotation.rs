//! The committee replaces itself, with rival proposals and with a ledger away, dead or captured.

use std::process::{Child, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_connector::{
    SubmitResult,
    pb::{
        RotationMessage, SignRequest, rotation_client::RotationClient,
        validator_client::ValidatorClient,
    },
};
use tidewater_net::{Dialer, NodeName};
use tidewater_protocol::{Checkpoint, Epoch, Height};

use crate::colluding_validators::ColludingValidators;
use crate::driver::{LONG_TIMEOUT, OPENING_BALANCE, SMALL, Workspace, eur, eventually};
use crate::{THREE_LEDGERS, each, pay, vote_key};

pub fn propose(workspace: &Workspace, file: &str, leavers: &str, newcomers: &[u16]) {
    let mut line = format!("committee propose {file} --remove validator/{leavers} --add");
    for number in newcomers {
        workspace.run(&format!("committee candidate validator/{number}"));
        line += &format!(" validator-{number}.member");
    }
    workspace.run(&line);
}

pub fn approval(file: &str, by: &[u16]) -> String {
    let keys = Vec::from_iter(by.iter().copied().map(vote_key)).join(" ");
    format!("committee approve {file} {LONG_TIMEOUT} --key {keys}")
}

pub fn takes_effect(result: &Value) -> bool {
    result["in_effect"] == true
}

#[test]
fn one_of_two_rival_proposals_takes_effect_and_a_ledger_that_missed_three_handovers_catches_up() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    let colluders = ColludingValidators::of(workspace);
    let founding = colluders.truth();
    workspace.run("nodes stop relayer/0");
    pay(workspace, 1, 0, 1, "");
    workspace.run("nodes stop ledger/1/0..3");
    workspace.run("nodes start relayer/0");

    propose(workspace, "a.toml", "0", &[4]);
    propose(workspace, "b.toml", "0", &[5]);
    workspace.assert_fails(&approval("a.toml", &[4]), "not a member of the current committee");
    for file in ["a.toml", "b.toml"] {
        for member in [1, 1, 2] {
            assert!(!takes_effect(&workspace.run(&approval(file, &[member]))));
        }
    }
    assert_eq!(workspace.run("committee show")["epoch"], 0);
    let [a, b] = std::thread::scope(|scope| {
        let race = |file| scope.spawn(move || workspace.attempt(&approval(file, &[3])).1);
        ["a.toml", "b.toml"].map(race).map(|racer| racer.join().unwrap())
    });
    let (winner, loser) = if takes_effect(&a) { (4, b) } else { (5, a) };
    assert!(loser["error"].as_str().unwrap().contains("another proposal"), "{loser}");
    pay(workspace, 0, 1, 1, "");
    pay(workspace, 0, 2, 1, "--wait");

    propose(workspace, "c.toml", "1..2", &[6, 7]);
    assert!(takes_effect(&workspace.run(&approval("c.toml", &[1, 3, winner]))));
    pay(workspace, 0, 1, 10, "");
    pay(workspace, 2, 0, 1, "--wait");
    propose(workspace, "d.toml", "3", &[8]);
    assert!(takes_effect(&workspace.run(&approval("d.toml", &[6, 7, winner]))));
    pay(workspace, 2, 1, 100, "");
    pay(workspace, 0, 2, 1, "--wait");
    assert!(workspace.path(vote_key(0)).exists(), "ledger 1 will need the founders to hand over");

    workspace.run("nodes start ledger/1/0..3");
    workspace.wait_for("committee show", "/settled", true);
    let shown = workspace.run("committee show");
    assert_eq!(each(&shown["ledgers"], "epoch"), [3, 3, 3]);
    let names = [winner, 6, 7, 8].map(|number| format!("validator/{number}"));
    assert_eq!(each(&shown["members"], "name"), names.each_ref().map(String::as_str));
    eventually(|| (0..4).all(|founder| !workspace.path(vote_key(founder)).exists()));
    workspace.run("nodes stop validator/0..3");
    workspace.wait_for("balance 1/5", "/balances/EUR", eur(OPENING_BALANCE + 110));
    workspace.wait_for("status 1/0/0", "/stage", "applied");
    pay(workspace, 1, 2, 1, "--wait");

    let outbound = Vec::from_iter(colluders.truth().lanes().map(|(_, head)| head));
    for height in [founding.height, colluders.truth().height, Height(1 << 39)] {
        let mut late = Checkpoint { height, ..founding.clone() };
        late.edit_rows(|rows| rows.outbound = outbound.clone());
        assert!(matches!(
            colluders.show(&colluders.forged_delivery(&late)),
            SubmitResult::Invalid(_)
        ));
    }
    assert_eq!(workspace.run("balance 1/0")["balances"]["EUR"], eur(OPENING_BALANCE));
}

/// An attacker's process. Dropping it stops it.
pub struct Attacker(pub Child);

impl Attacker {
    /// Takes the place of a validator.
    fn validator(workspace: &Workspace, number: u16, behaviour: &str) -> Self {
        Self::node(workspace, NodeName::Validator(number), behaviour)
    }

    pub fn node(workspace: &Workspace, name: NodeName, behaviour: &str) -> Self {
        workspace.run(&format!("nodes stop {name}"));
        let (config, stem) = (workspace.host().config(name), name.to_string().replace('/', "-"));
        let (role, validators) = match name {
            NodeName::Validator(_) => ("validator", vec![&config]),
            _ => (tidewater_deploy::role(name), vec![]),
        };
        let conspiracy = format!("conspiracy-{stem}.toml");
        std::fs::write(workspace.path(&conspiracy), format!("validators = {validators:?}"))
            .unwrap();
        let line = format!("attack {role} --behaviour {behaviour} --conspiracy {conspiracy}");
        let mut command =
            workspace.harness_command(&format!("{line} --tally tally-{stem}.json --config"));
        Self(command.arg(config).stderr(Stdio::null()).spawn().unwrap())
    }

    /// Holds ledger 0's replica keys, and announces a committee of its own.
    fn usurper(workspace: &Workspace) -> Self {
        workspace.run("nodes stop ledger/0/0..3");
        let replicas = [0, 1, 2, 3]
            .map(|it| workspace.host().config(format!("ledger/0/{it}").parse().unwrap()));
        let steps = [("usurp", workspace.path("tally.json"))];
        let plan =
            json!({ "replicas": replicas, "steps": steps, "each": { "secs": 0, "nanos": 0 } });
        std::fs::write(workspace.path("capture.json"), plan.to_string()).unwrap();
        Self(
            workspace
                .harness_command("capture capture.json")
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    }
}

impl Drop for Attacker {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn a_ledger_that_announces_its_own_committee_gets_no_vote_erases_no_key_and_blocks_no_change() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    pay(workspace, 0, 1, 1, "--wait");
    let _usurper = Attacker::usurper(workspace);

    let (network, runtime) =
        (workspace.network_dir().network().clone(), tokio::runtime::Runtime::new().unwrap());
    let _inside = runtime.enter();
    let (sources, _) = tidewater_connector::connect_all(&network, &Dialer::anonymous(), 0);
    let mut announced = None;
    eventually(|| {
        announced =
            runtime.block_on(sources[0].handovers(Epoch(0))).unwrap_or_default().awaited.pop();
        announced.is_some()
    });
    let height = announced.unwrap().finality.header().height.0;
    let request = SignRequest { source: 0, height, bls: false };
    // A vote that is not made within a moment would be given in the next round.
    for validator in network.file().validators.iter().cycle().take(12) {
        let mut client = ValidatorClient::new(Dialer::anonymous().channel(&validator.contact()));
        eventually(|| {
            let reply = runtime.block_on(client.sign(request));
            reply.map(|it| assert!(it.get_ref().votes.is_empty(), "{validator:?} voted")).is_ok()
        });
    }
    pay(workspace, 1, 2, 1, "--wait");
    assert_eq!(workspace.run("committee show")["epoch"], 0);
    assert!((0..4).all(|founder| workspace.path(vote_key(founder)).exists()));

    propose(workspace, "next.toml", "0", &[4]);
    assert!(takes_effect(&workspace.run(&approval("next.toml", &[1, 2, 3]))));
    for ledger in [1, 2] {
        workspace.wait_for("committee show", &format!("/ledgers/{ledger}/epoch"), 1);
    }
    // The newcomer is needed for a quorum now.
    workspace.run("nodes stop validator/1");
    pay(workspace, 2, 1, 1, "--wait");
    assert!((0..4).all(|founder| workspace.path(vote_key(founder)).exists()));
}

#[test]
fn a_dead_ledger_keeps_no_retired_key_alive_past_the_deadline() {
    let workspace = &Workspace::new();
    let _up = workspace.up(&format!("{THREE_LEDGERS} --handover-deadline 15"));
    workspace.run("nodes stop ledger/0/0..3");
    propose(workspace, "next.toml", "0", &[4]);
    let before_the_decision = std::time::Instant::now();
    assert!(takes_effect(&workspace.run(&approval("next.toml", &[1, 2, 3]))));
    pay(workspace, 1, 2, 1, "--wait");

    workspace.run("nodes stop validator/0");
    std::fs::remove_dir_all(workspace.host().data("validator/0".parse().unwrap())).unwrap();
    workspace.run("nodes start validator/0");
    eventually(|| !workspace.path(vote_key(0)).exists());
    assert!(before_the_decision.elapsed().as_secs() >= 15, "the key was erased early");
    assert!((1..5).all(|member| workspace.path(vote_key(member)).exists()));
    pay(workspace, 2, 1, 1, "--wait");
}

/// Each validator has 256 one-byte requests to answer, again and again.
#[test]
fn an_unauthenticated_flood_does_not_block_a_change_of_committee() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    propose(workspace, "next.toml", "0", &[4]);
    let (runtime, refused) =
        (tokio::runtime::Runtime::new().unwrap(), Arc::new(AtomicUsize::new(0)));
    let _inside = runtime.enter();
    for validator in workspace.network_dir().network().file().validators.iter().cycle().take(4 * 8)
    {
        let client = RotationClient::new(Dialer::anonymous().channel(&validator.contact()));
        for (mut client, refused) in std::iter::repeat_n((client, refused.clone()), 32) {
            runtime.spawn(async move {
                while client.exchange(RotationMessage { message: vec![0].into() }).await.is_err() {
                    refused.fetch_add(1, Relaxed);
                    tokio::time::sleep(Duration::from_millis(250)).await;
                }
            });
        }
    }
    eventually(|| refused.load(Relaxed) > 1024);

    for member in [1, 2] {
        assert!(!takes_effect(&workspace.run(&approval("next.toml", &[member]))));
    }
    let last = format!("committee approve next.toml --timeout 45 --key {}", vote_key(3));
    assert!(takes_effect(&workspace.run(&last)));
    workspace.wait_for("committee show", "/settled", true);
    eventually(|| !workspace.path(vote_key(0)).exists());
    pay(workspace, 0, 1, 1, "--wait");
}

#[test]
fn an_abandoned_proposal_expires_and_the_next_one_takes_effect() {
    let workspace = &Workspace::new();
    let _up = workspace.up(THREE_LEDGERS);
    propose(workspace, "next.toml", "0", &[4]);
    workspace.run("committee candidate validator/5");
    workspace.run("nodes stop validator/2..3");
    workspace.run(
        "committee propose old.toml --remove validator/0 --add validator-5.member --expires-in 12",
    );
    let keys = [1, 2, 3].map(vote_key).join(" ");
    workspace.assert_fails(
        &format!("committee approve old.toml --timeout 1 --key {keys}"),
        "not decided yet",
    );
    eventually(|| !workspace.attempt("committee show old.toml").0);
    workspace.assert_fails(&approval("old.toml", &[1]), "expired");

    // These two find the expired proposal in their inboxes, and the others have voted for it.
    workspace.run("nodes start validator/2..3");
    workspace.run("nodes stop validator/0");
    pay(workspace, 0, 1, 1, "--wait");
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(workspace.run("committee show")["epoch"], 0);
    assert!(takes_effect(&workspace.run(&approval("next.toml", &[1, 2, 3]))));
}

#[test]
fn one_relayer_carries_a_change_past_two_byzantine_validators_and_a_dead_ledger() {
    let workspace = &Workspace::new();
    let _up = workspace
        .up("--ledgers 3 --validators 7 --relayers 1 --accounts 300 --handover-deadline 20");
    let mut attackers = [(0, "garbage"), (1, "equivocate")]
        .map(|(it, how)| Attacker::validator(workspace, it, how));
    workspace.run("nodes stop ledger/0/0..3");
    workspace.run("nodes stop relayer/0");
    propose(workspace, "next.toml", "2", &[7]);
    assert!(takes_effect(&workspace.run(&approval("next.toml", &[2, 3, 4, 5, 6]))));
    pay(workspace, 1, 2, 1, "");
    std::thread::sleep(Duration::from_secs(2));
    let shown = workspace.run("committee show");
    assert_eq!(each(&shown["ledgers"], "epoch")[1..], [0, 0], "validators submit nothing");

    // The newcomer is needed for a quorum.
    workspace.run("nodes start relayer/0");
    for ledger in [1, 2] {
        workspace.wait_for("committee show", &format!("/ledgers/{ledger}/outstanding"), json!([]));
    }
    eventually(|| !workspace.path(vote_key(2)).exists());
    pay(workspace, 1, 2, 10, "--wait");
    assert_eq!(workspace.run("balance 2/5")["balances"]["EUR"], eur(OPENING_BALANCE + 11));
    assert!((3..8).all(|member| workspace.path(vote_key(member)).exists()));
    assert!(attackers.iter_mut().all(|it| it.0.try_wait().unwrap().is_none()));
}

/// Validator 4 is no founder, so no network file lists it. It is down when the ledgers end its epoch.
#[test]
fn an_outgoing_validator_can_still_hand_over_and_retire_where_the_public_is_shut_out() {
    let workspace = &Workspace::new();
    drop(workspace.up(SMALL));
    let host = workspace.host();
    for name in host.nodes().into_iter().filter(|it| matches!(it, NodeName::Replica(..))) {
        let config = std::fs::read_to_string(host.config(name)).unwrap();
        std::fs::write(host.config(name), format!("{config}public = 'closed'\n")).unwrap();
    }
    let _up = workspace.up("");
    propose(workspace, "first.toml", "0", &[4]);
    assert!(takes_effect(&workspace.run(&approval("first.toml", &[1, 2, 3]))));
    workspace.wait_for("committee show", "/settled", true);

    workspace.run("nodes stop relayer/0");
    propose(workspace, "second.toml", "4", &[5]);
    assert!(takes_effect(&workspace.run(&approval("second.toml", &[1, 2, 3]))));
    // Validator 1 is the faulty one, and falls silent for good.
    workspace.run("nodes stop validator/1");
    workspace.run("nodes stop validator/4");
    workspace.run("nodes start relayer/0");
    for ledger in [0, 1] {
        workspace.wait_for("committee show", &format!("/ledgers/{ledger}/epoch"), 2);
    }
    workspace.run("nodes start validator/4");
    pay(workspace, 0, 1, 1, "--wait");
    eventually(|| !workspace.path(vote_key(4)).exists());
}
