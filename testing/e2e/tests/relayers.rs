//! Honest and Byzantine relayers, as real processes on small networks.

mod driver;

use std::fs;

use driver::{LONG_TIMEOUT, Workspace, play};
use tidewater_net::NodeName;

#[test]
fn one_honest_relayer_delivers_everything_past_nine_attackers() {
    play(
        "network = { ledgers = 2, validators = 4, relayers = 10 }
        traffic.accounts = 100
        phase = [{ seconds = 8, rate = 100 }]
        expect.evidence = 0
        [[fault]]
        at = 0
        do = 'byzantine'
        who = ['relayer/0..8']
        behaviour = ['replay', 'reorder', 'skip', 'tamper', 'misroute', 'forge', 'nibble', 'stall', 'flood']",
    );
}

#[test]
fn relayers_that_replay_and_misroute_go_on_attacking_after_a_join() {
    play(
        "network = { ledgers = 2, validators = 4, relayers = 3 }
        traffic.accounts = 100
        phase = [{ seconds = 20, rate = 100 }]
        fault = [
            { at = 0, do = 'byzantine', who = ['relayer/0..1'], behaviour = ['replay', 'misroute'] },
            { at = 2, do = 'join' },
        ]
        expect.evidence = 0",
    );
}

#[test]
fn a_relayer_that_cannot_reach_a_quorum_holds_up_no_other() {
    play(
        "network = { ledgers = 2, validators = 7, relayers = 2 }
        traffic.accounts = 100
        phase = [{ seconds = 3, rate = 100 }]
        fault = [{ at = 0, do = 'partition', who = ['relayer/0'], from = ['validator/0..4'] }]",
    );
}

/// The validators publish no false vote, so the forgery shows only in the destinations' old blocks.
#[test]
fn a_forgery_that_was_accepted_while_no_relayer_watched_is_found_afterwards() {
    play(
        "network = { ledgers = 3, validators = 4, relayers = 1 }
        traffic = { accounts = 99, from = [0], to = [1] }
        phase = [{ seconds = 14, rate = 50 }]
        fault = [
            { at = 1, seconds = 5, do = 'byzantine', who = ['validator/0..2'], behaviour = ['silent'] },
            { at = 1, seconds = 5, do = 'byzantine', who = ['relayer/0'], behaviour = ['forge'] },
        ]
        expect.evidence = 1",
    );
}

/// A power loss can leave any file that was not synced empty.
#[test]
fn a_relayer_that_holds_no_evidence_has_no_file_for_a_power_loss_to_damage() {
    let workspace = Workspace::new();
    let _up = workspace.up("--ledgers 2 --validators 4 --relayers 1 --accounts 200");
    workspace.send("transfer --from 0/0 --to 1/0 --amount 0.01");
    workspace.wait_for("status 0/1/0", "/acknowledged", true);
    workspace.run("nodes stop relayer/0");
    let files = fs::read_dir(workspace.host().data(NodeName::Relayer(0))).expect("its folder");
    assert_eq!(Vec::from_iter(files.flatten().map(|it| it.file_name())), [""; 0]);
}

#[test]
fn relayers_that_divide_the_sources_each_carry_only_their_own() {
    let workspace = Workspace::new();
    let _up = workspace.up("--ledgers 2 --validators 4 --relayers 2 --accounts 200");
    workspace.run("nodes stop relayer/0..1");
    for source in 0..2 {
        let file = workspace.host().config(NodeName::Relayer(source));
        let text = fs::read_to_string(&file).expect("a configuration");
        fs::write(&file, format!("{text}sources = [{source}]\n")).expect("it is writable");
    }
    workspace.run("nodes start relayer/0");
    workspace.run(&format!("send transfer --from 1/0 --to 0/0 --amount 0.01 {LONG_TIMEOUT}"));
    for _ in 0..3 {
        workspace.send("transfer --from 0/0 --to 1/0 --amount 0.01");
    }
    workspace.wait_for("status 1/0/0", "/stage", "certified");

    workspace.run("nodes start relayer/1");
    workspace.wait_for("status 1/0/0", "/acknowledged", true);
    workspace.wait_for("status 0/1/2", "/acknowledged", true);
}
