//! Orders, stops and joins, each of which needs the sealers and the chain's owner.

use serde_json::json;
use tidewater_agent::sealer::{Call, Chain};
use tidewater_net::NodeName;

use crate::driver::{LONG_TIMEOUT, eventually};
use crate::network::{CHAIN, Network, PEER, governors, vote_key};

#[test]
fn an_order_takes_effect_and_a_stop_ends_only_with_the_owners_approval() {
    let network = &Network::start();
    let (workspace, keys) = (&network.workspace, governors(0));
    let order = format!("limits set 1/0 --asset EUR --cap 50.00 --order cap.order {keys}");
    workspace.assert_fails(&format!("{order} --timeout 5"), "evm actions");
    let action = network.await_action();
    assert_eq!(action["calls"], json!(["set the cap of the lane from frankfurt to 50.00 EUR"]));
    assert_eq!(network.lane().nonce, 0);

    let approve = format!("evm approve 0 {} {LONG_TIMEOUT}", action["hash"].as_str().unwrap());
    workspace.assert_fails("evm approve 0 0x1234", "is not an action that waits");
    workspace.assert_fails("evm actions 1", "is not an EVM chain");
    let sealers_key = network.config(0).evm.account_key;
    workspace.assert_fails(&format!("{approve} --key {}", sealers_key.display()), "the owner is");
    assert_eq!(workspace.run(&approve)["executed"], json!([action["hash"]]));
    workspace.assert_fails(&approve, "is not an action that waits");
    workspace.wait_for(&format!("limits approve cap.order {keys}"), "/in_effect", true);
    // The announcement of the cap precedes this payment in its lane.
    network.await_applied(&network.pay(0, 1, 1));
    workspace.assert_fails("send transfer --from 1/5 --to 0/5 --amount 60.00", "cap");

    let owner = network.chain_of(NodeName::Chain(CHAIN));
    network.runtime.block_on(owner.post(Call::Stop(PEER, 0))).unwrap();
    let held_up = network.pay(1, 0, 10);
    assert!(network.await_action()["calls"][0].as_str().unwrap().starts_with("lift the stop"));
    network.await_gain("0/5", -1);
    workspace.run(&format!("evm approve 0 --all {LONG_TIMEOUT}"));
    network.await_applied(&held_up);
    network.await_gain("0/5", 9);
}

#[test]
fn a_second_chain_and_an_asset_are_added_and_the_two_chains_pay_each_other() {
    let network = &Network::start();
    let workspace = &network.workspace;
    workspace.run("ledger candidate madrid --kind evm --accounts 10");
    workspace.run(
        "committee propose join.toml --add-ledger madrid.ledger --add-asset MILES:frankfurt:0",
    );
    let keys = [1, 2, 3].map(vote_key).join(" ");
    workspace.run(&format!("committee approve join.toml {LONG_TIMEOUT} --key {keys}"));
    workspace.wait_for("committee show", "/ledgers/2/epoch", 1);
    workspace.wait_for("committee show", "/settled", true);
    network.pay_both_ways();
    assert_eq!(network.lane().epoch.epoch.0, 1);

    for (source, ledger) in [(0, 2), (2, 0)] {
        let caps = "--cap EUR=100.00 MILES=100";
        let line = format!("limits open {ledger} --from {source} {caps} {}", governors(ledger));
        network.with_approval(ledger, || workspace.run(&format!("{line} {LONG_TIMEOUT}")));
    }
    // A chain refuses a transfer until the announcement of the cap has reached it.
    for transfer in ["--from 0/5 --to 2/5 --amount 5.00", "--from 2/5 --to 0/5 --amount 2.00"] {
        eventually(|| {
            workspace.attempt(&format!("send transfer {transfer} --wait {LONG_TIMEOUT}")).0
        });
    }
    network.await_gain("0/5", 9 - 500 + 200);
    workspace.wait_for("balance 2/5", "/balances/EUR", "3.00");
    assert!(workspace.run("evm show 0")["tokens"]["MILES"].is_string());
    network.assert_no_evidence();
}
