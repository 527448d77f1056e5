//! Loading a running network from several places, and auditing it afterwards.

mod rig;

use std::{fs, thread};

use rig::{Desk, SMALL};

#[test]
fn two_shares_of_a_load_pass_the_audit_together_and_neither_is_the_whole() {
    let desk = Desk::new();
    let _up = desk.up(SMALL);
    let scenario = "network.ledgers = 2
        traffic = { accounts = 200, refused = 0.1, invalid = 0.1 }
        phase = [{ seconds = 2, rate = 100 }]";
    fs::write(desk.path("light.toml"), scenario).unwrap();
    let play =
        |share| desk.run(&format!("load light.toml --share {share} --of 2 --record {share}"));
    thread::scope(|scope| {
        scope.spawn(|| play(0));
        play(1);
    });

    assert_eq!(desk.run("audit 0 1 --whole")["audit"]["replicas"], 8);
    assert_eq!(desk.run("audit 0")["passed"], true);
    let (passed, result) = desk.attempt("audit 0 --whole");
    assert!(!passed && result["audit"]["violations"][0]["promise"] == "nothing_else", "{result}");
}
