//! A chain's governors replace its sealers' keys, and then let it leave.

use tidewater_net::keyfile;
use tidewater_protocol::LaneState;

use crate::driver::{LONG_TIMEOUT, eventually};
use crate::network::{Network, vote_key};

fn revise(network: &Network, name: &str, changes: &str) {
    let workspace = &network.workspace;
    workspace.run(&format!("keys propose {name}.revision --ledger 0 {changes}"));
    for index in 0..2 {
        workspace.run(&format!(
            "keys sign {name}.revision --key .tidewater/faucet/governor-0-{index}.key"
        ));
    }
    workspace.run(&format!("committee propose {name}.toml --revision {name}.revision"));
    let keys = [1, 2, 3].map(vote_key).join(" ");
    workspace.run(&format!("committee approve {name}.toml {LONG_TIMEOUT} --key {keys}"));
    workspace.wait_for("committee show", "/settled", true);
}

#[test]
fn a_chain_goes_on_under_new_sealers_keys_and_its_lanes_drain_and_close_when_it_leaves() {
    let network = &Network::start();
    let workspace = &network.workspace;
    let early = network.pay_both_ways();
    let replaced = [0, 1].map(|index| {
        let file = network.config(index).node.key.with_added_extension("next");
        workspace.run(&format!("keys new {}", file.display()));
        format!("--replica {index}={}", keyfile::read_signing_key(&file).unwrap().verifying_key())
    });
    revise(network, "keys", &replaced.join(" "));
    network.pay_both_ways();
    early.iter().for_each(|message| network.await_applied(message));

    revise(network, "leaving", "--leaving");
    // Until the owner approves, the contracts take sends, so the lanes must not close.
    network.await_action();
    let last = network.pay(0, 1, 100);
    workspace.run(&format!("evm approve 0 --all {LONG_TIMEOUT}"));
    assert_eq!(network.lane().state, LaneState::Closing);
    assert!(!workspace.attempt("send notice --from 0/5 --to 1/5 --text late").0);
    for lane in ["/lanes/0/closed", "/lanes/1/closed"] {
        workspace.wait_for("lanes", lane, true);
    }
    eventually(|| network.lane().is_stopped);
    network.await_applied(&last);
    network.await_gain("0/5", 2 * 9 - 100);
    network.await_gain("1/5", 100 - 2 * 9);
}
