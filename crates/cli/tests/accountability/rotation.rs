//! The committee replaces itself, with rival proposals and with a ledger away.

use serde_json::Value;
use tidewater_proof::{Checkpoint, Height};
use tidewater_wire::Relayed;

use crate::rig::{Desk, OPENING, PATIENTLY, eventually};
use crate::traitors::Traitors;
use crate::{THREE_LEDGERS, each, pay, vote_key};

fn propose(desk: &Desk, file: &str, leavers: &str, newcomers: &[u16]) {
    let mut line = format!("committee propose {file} --remove validator/{leavers} --add");
    for number in newcomers {
        desk.run(&format!("committee candidate validator/{number}"));
        line += &format!(" validator-{number}.member");
    }
    desk.run(&line);
}

fn approval(file: &str, by: &[u16]) -> String {
    let keys = Vec::from_iter(by.iter().copied().map(vote_key)).join(" ");
    format!("committee approve {file} {PATIENTLY} --key {keys}")
}

fn takes_effect(result: &Value) -> bool {
    result["in_effect"] == true
}

#[test]
fn one_of_two_rival_proposals_takes_effect_and_a_ledger_that_missed_three_handovers_catches_up() {
    let desk = &Desk::new();
    let _up = desk.up(THREE_LEDGERS);
    let traitors = Traitors::of(desk);
    let founding = traitors.truth();
    desk.run("nodes stop relayer/0");
    pay(desk, 1, 0, 1, "");
    desk.run("nodes stop ledger/1/0..3");
    desk.run("nodes start relayer/0");

    propose(desk, "a.toml", "0", &[4]);
    propose(desk, "b.toml", "0", &[5]);
    desk.refuses(&approval("a.toml", &[4]), "no seat");
    for file in ["a.toml", "b.toml"] {
        for member in [1, 1, 2] {
            assert!(!takes_effect(&desk.run(&approval(file, &[member]))));
        }
    }
    assert_eq!(desk.run("committee show")["epoch"], 0);
    let [a, b] = std::thread::scope(|scope| {
        let race = |file| scope.spawn(move || desk.attempt(&approval(file, &[3])).1);
        ["a.toml", "b.toml"].map(race).map(|racer| racer.join().unwrap())
    });
    let (winner, loser) = if takes_effect(&a) { (4, b) } else { (5, a) };
    assert!(loser["error"].as_str().unwrap().contains("another proposal"), "{loser}");
    pay(desk, 0, 1, 1, "");
    pay(desk, 0, 2, 1, "--wait");

    propose(desk, "c.toml", "1..2", &[6, 7]);
    assert!(takes_effect(&desk.run(&approval("c.toml", &[1, 3, winner]))));
    pay(desk, 0, 1, 10, "");
    pay(desk, 2, 0, 1, "--wait");
    propose(desk, "d.toml", "3", &[8]);
    assert!(takes_effect(&desk.run(&approval("d.toml", &[6, 7, winner]))));
    pay(desk, 2, 1, 100, "");
    pay(desk, 0, 2, 1, "--wait");
    assert!(desk.path(vote_key(0)).exists(), "ledger 1 will need the founders to hand over");

    desk.run("nodes start ledger/1/0..3");
    desk.awaits("committee show", "/settled", true);
    let shown = desk.run("committee show");
    assert_eq!(each(&shown["ledgers"], "epoch"), [3, 3, 3]);
    let names = [winner, 6, 7, 8].map(|number| format!("validator/{number}"));
    assert_eq!(each(&shown["members"], "name"), names.each_ref().map(String::as_str));
    eventually(|| (0..4).all(|founder| !desk.path(vote_key(founder)).exists()));
    desk.run("nodes stop validator/0..3");
    desk.awaits("balance 1/5", "/balances/0", OPENING + 110);
    desk.awaits("status 1/0/0", "/stage", "applied");
    pay(desk, 1, 2, 1, "--wait");

    let outbound = traitors.truth().outbound;
    for height in [founding.height, traitors.truth().height, Height(1 << 40)] {
        let late = Checkpoint { height, outbound: outbound.clone(), ..founding.clone() };
        assert!(matches!(traitors.show(&traitors.forged_delivery(&late)), Relayed::Refused(_)));
    }
    assert_eq!(desk.run("balance 1/0")["balances"][0], OPENING);
}
